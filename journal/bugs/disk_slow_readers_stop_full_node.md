# Slow readers stop a nearly full node

Scripts: `disk_slow_readers_stop_full_node`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `disk`.
- **How it showed.** Promise (docs/design/storage.md "A full disk", docs/run/runbook.md "PicketDiskNearlyFull"): on a nearly full disk
  "reads, deletes and repeated TXNs go on". The node keeps a reserve for its own compactions, and stops only "if another program
  takes the reserve too". Steps: a node on a disk of 1000 MB is filled with small values until it answers NOSPACE. As the runbook
  says, the operator deletes data: a few keys a second. Every 10 s one client, up to four, starts an HGETALL of a hash of 100 MB,
  and reads it steadily at 400 KB a second. Expected: the node keeps running, and takes the deletes. What comes: after each delete
  the node rewrites all its tables, but each open read keeps the old ones. Nothing checks for room, so a compaction runs the disk
  out, and the node exits with "no space left on device". The control has no readers.
- **Cause.** By reading: on a nearly full disk `reclaimWhenDue` (internal/store/space.go) compacts all the tables after any entry.
  It checks only `roomToFlush`, and counts on the old tables going. An open Reading has a Pebble iterator (`Reading.fix`,
  `Engine.Read`), which keeps every table of every chain as of its moment. So each reader holds a whole copy of the tables, and a
  compaction ends in "no space left on device". By the code, one reader is enough once the tables are larger than the reserve;
  that was not run.
- **Fix.** The store does not compact again while readers keep the old tables and the room is used up. Such a stream goes to [a
  spool](../spools.md), or is cut off after 10 s if that has no room.
- **Test.** `TestANearlyFullStoreDoesNotCompactAgainWhileTheOldTablesAreKept` and
  `TestASlowClientDoesNotDecideHowLongTheStoreIsPinned`.
- **Cost.** On a nearly full disk a slow reader of a large reply may be cut off.
