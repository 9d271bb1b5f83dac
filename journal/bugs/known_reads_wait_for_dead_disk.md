# Some requests waited for a hung disk for good

Script: `core_hung_read_stops_chain`, for the part that stopped a chain. **Fixed.**

- **Found by** the project's own documents, and then shown on a FUSE disk that was stopped.
- **How it showed.** A page of the feed, and an APPEND to a save that was not in memory, got no reply and no closed connection in the 50 s that were watched.
- **Cause.** A read of the disk cannot be called back. And only writes of the log were timed, so a node that was only reading did not know that its disk hung.
- **Fix.** A node that is reading, and has logged nothing for a second, writes its probe file, so the managers hear of the stall. Once that has lasted 30 s, it closes its connections, as a crash would have.
  A disk that hangs in reads, and still takes writes, is [noticed too](disk_hangs_only_in_reads.md).
- **Test.** `TestAReadThatNoWriteWouldShowToHangIsNoticed` in `internal/store`, and `TestConnectionsAreCutOnceForEachTimeThatTheDiskHangs` in `internal/node`.
- **Cost.** At most one small synced write a second. The node's other clients must connect again, and their writes under way are in doubt.
