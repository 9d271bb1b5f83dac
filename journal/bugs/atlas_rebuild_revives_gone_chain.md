# Beside nodes of 07516e4a, a rebuild revived a gone chain as lost

Scripts: `atlas_rebuild_revives_gone_chain`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** The nodes had forgotten a merge whose source had gone. After a rebuild it was back as retired and lost, and `status --wait` did not return. No key was affected.
- **Cause.** The nodes ran empty replicas for their old map, and those counted as copies.
- **Fix.** A chain with no slots has gone if every node reports, and none has an entry of it.
- **Test.** `TestM5EmptyReplicasReviveNoChainThatHasGone` in `internal/protocol/plan`.
- **Cost.** None.
