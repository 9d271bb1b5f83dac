# A purge passed over a copy that was bringing the erased player in

Scripts: `economy_purge_misses_copy`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** `picket purge` exited with 0, and the new replica's tables then had the data.
- **Cause.** A node looked only at the chains that it had on disk, and waited only for outgoing snapshots.
- **Fix.** It waits for incoming ones too, and then for each learner to join. If one has not after 15 s, the purge of that node fails and says why.
  A replica that was added after the purge, to a chain of at most 1,000 entries, replayed them from the feed, and had the erased data in its log again. Now an empty one replays only if the source's log still begins at the first entry, and takes a snapshot otherwise.
- **Test.** `TestAPurgeDoesNotPassOverACopyThatIsComing` in `internal/tools/backup`, and `TestANewReplicaReplaysNothingThatAPurgeHasRemoved` in `internal/store`.
- **Cost.** A purge takes as long as the copies under way, and may have to be run again while replicas move.
