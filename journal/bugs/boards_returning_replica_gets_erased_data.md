# A replica that missed a purge does not come back by a full copy: it is sent the erased player's data, which it never had

Scripts: `boards_returning_replica_gets_erased_data`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/erasing.md): "A replica that missed a purge comes back by a full copy." Steps: stop one of
  three members. Write a player, erase it, and purge, which names the absent node. Start that node. Expected: it copies the chain
  as it is now, so its log, tables and blob files have nothing of the player. What comes: it catches up from the others' feeds,
  and writes the player's data to its log and blob files. --control empties the node's disk first, which forces the full copy.
- **Cause.** By reading: `EntriesAfter` (internal/store/missed.go) and `wouldReplayErased` (internal/node/lookup.go) guard only an
  empty replica. Any other catches up from the feed, into its log and blob files.
- **Fix.** None has been tried yet.
- **Test.** `test/known/boards_returning_replica_gets_erased_data.py`, which is expected to fail.
