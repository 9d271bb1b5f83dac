# A rebuild spliced two histories, and the replicas differed for good

Scripts: `core_rebuild_splices_forks`, `core_forked_node_returns_after_rebuild`, `core_forked_disk_joins_restart`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** A whole cluster went on from a snapshot of its disks. One true disk returned, the alarm was raised, and the operator rebuilt the views. That node then read 90 where the others read 100, and all was said to be well.
- **Cause.** Both lines of managers had used the same view numbers, so its last position matched an entry of the other history, and it was sent only what followed.
- **Fix.** A rebuild notes the chains whose holders' maps have forked. Each goes on from its best log alone, and any other log from before the rebuild is replaced by a snapshot. A disk that is lost or empty during a rebuild may be of another line too, so if it returns it also takes a snapshot, and follows no other log in a restart. One that ran on an older disk during the rebuild would not be noticed; that is reasoned only.
- **Test.** `TestM5NoLogFollowsAnotherAfterAFork` and `TestM5ADiskThatARebuildDidWithoutIsNotContinued` in `internal/protocol/plan`, and a story in `internal/protocol/chain/testdata/copies`.
- **Cost.** After such a rebuild those chains are copied in full, and run on one disk until then.
