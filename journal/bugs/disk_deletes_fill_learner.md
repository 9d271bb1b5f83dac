# A nearly full node that had missed very many deletes filled its disk

Script: `disk_deletes_fill_learner`. **Fixed.**

- **Found by** independent testing of the fixes, at `c215f64`.
- **How it showed.** With 46 of 200 MiB free, it fetched 150,000 DELs and stopped, in 6 runs of 8. Half the time it could not start again. No data was lost. `283f004` held at these sizes.
- **Cause.** With long keys, a table's `.keys` file is as large as the table. So a flush and a compaction took twice the room that the reserve keeps for them.
  And a start wrote small files before it removed what the failed compaction had left.
- **Fix.** A list is written only if it leaves that room, and half of the rest of the reserve. A nearly full node does not flush of its own accord if that cannot fit.
  A file of 4 MiB, `data/ballast`, is given up by a start that has less than that free. With 28 MiB free the script's node now catches up too.
  A node that another program has left with less room than one compaction writes can still stop, as the runbook says.
- **Test.** `TestKeyListsLeaveTheRoomForCompactionsAlone` and `TestAStoreStartsWithNoByteFree` in `internal/store`.
- **Cost.** 4 MiB of each disk. A table that is written deep in the reserve has no list until it is compacted again, so damage to it makes wider holes.
