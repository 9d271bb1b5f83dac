# Slow readers held up every reply of over 1 MiB, once spools had no room

Scripts: `spool_one_reader_bars_large_reads`. **Fixed.**

- **Found by** a tester of [spools](../spools.md), which caused it.
- **How it showed.** On a disk of 2 GB under steady writes, clients read a hash of 300 MB at 1 MB a second. Another client's MGET
  of 1.5 MB waited for up to 10 s.
- **Cause.** While open streams pinned too much memory, the spooler barred every new one. With no room to spool, that lasted
  until they were cut off.
- **Fix.** Only the parts of the budget that slow streams use are barred. So a reply of up to 8 MiB gets by a long one.
  A longer reply still waited for 10 s. So now, once new streams have waited at the bar for a second, those that keep it shut and
  have no room to spool are cut off, oldest first, until it opens. The manual gives a client that second while others need its memory.
- **Not chosen.** To undo the bar would bring back a node that runs out of memory. To raise its threshold only moves the wait. Streams that
  pin no memtable, by a snapshot and new iterators for each piece, would end the conflict, but that is a new read path.
- **Tests.** `TestABriefStreamWaitsOnlyForBriefOnesThatPinTooMuchMemory` and `TestASlowClientWithNoRoomToSpoolBarsOthersOnlyForASecond`,
  in `internal/server`. With MGETs of 12 MB, the longest wait is now 1.14 s.
- **Cost.** Each of the three parts may pin the memtables of another moment before it is barred. With no room to spool, too much
  memory pinned and others waiting, a reader that would have ended within 10 s can be cut off. The pinning may be a backup's.
