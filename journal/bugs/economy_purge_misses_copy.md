# A purge passed over a copy that was bringing the erased player in

Scripts: `economy_purge_misses_copy`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** `picket purge` exited with 0, and the new replica's tables then had the data.
- **Cause.** A node looked only at the chains that it had on disk, and waited only for outgoing snapshots.
- **Fix.** It waits for incoming ones too, and then for each learner to join. If one has not after 15 s, the purge of that node fails and says why. Not covered, and only reasoned: a replica that is added after the purge to a chain of at most 1,000 entries may replay them from the feed, and has them in its log until the next purge.
- **Test.** `TestAPurgeDoesNotPassOverACopyThatIsComing` in `internal/backup`.
- **Cost.** A purge takes as long as the copies under way, and may have to be run again while replicas move.
