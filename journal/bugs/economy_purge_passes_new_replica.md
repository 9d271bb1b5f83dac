# A replica that was added during a purge replayed an erased player

Script: `economy_purge_passes_new_replica`. **Fixed.**

- **Found by** reading [the earlier fix](economy_purge_misses_copy.md), and then shown on real processes.
- **How it showed.** A backup held a purge up. Meanwhile a chain moved to a node that had been purged already. The purge exited with 0, and that node's log had the erased data.
- **Cause.** An empty replica replays a log of at most 1,000 entries from its start. The source had not been purged yet, so its log still had them all.
- **Fix.** Once a chain has had an erasure, an empty replica gets a snapshot, however short the log is. The source decides that, so no message changes.
- **Test.** `TestANewReplicaIsNotSentAnErasedPlayer` in `test`.
- **Cost.** A snapshot in place of a replay, for such short chains.
