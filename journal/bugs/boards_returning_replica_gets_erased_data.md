# A replica that missed a purge does not come back by a full copy: it is sent the erased player's data, which it never had

Scripts: `boards_returning_replica_gets_erased_data`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/run/erasing.md): "A replica that missed a purge comes back by a full copy." Steps: stop one of
  three members. Write a player, erase it, and purge, which names the absent node. Start that node. Expected: it copies the chain
  as it is now, so its log, tables and blob files have nothing of the player. What comes: it catches up from the others' feeds,
  and writes the player's data to its log and blob files. --control empties the node's disk first, which forces the full copy.
- **Cause.** `EntriesAfter` (internal/store/missed.go) and `wouldReplayErased` (internal/node/lookup.go) guard only an
  empty replica. Any other catches up from the feed, into its log and blob files.
- **Fix.** A purge records how far each chain had got, in the file `purged`. A learner that is behind that mark, in a chain that has had
  an erasure, gets a snapshot. Withholding after any erasure needs no file, but would turn nearly every return into a full copy.
  A damaged chain still sends entries, since the returning node may have its only good keys. Purges by `07516e4a` left no mark.
- **Test.** `TestAReplicaThatMissedAPurgeIsNotSentAnErasedPlayer` in `test`.
- **Cost.** The full copy that the manual promised, and one small file read for each batch that a learner fetches from disk.
