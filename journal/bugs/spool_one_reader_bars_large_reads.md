# Slow readers held up every reply of over 1 MiB, once spools had no room

Scripts: `spool_one_reader_bars_large_reads`. **Narrowed, and open** for replies of over 8 MiB.

- **Found by** a tester of [spools](../spools.md), which caused it.
- **How it showed.** On a disk of 2 GB under steady writes, clients read a hash of 300 MB at 1 MB a second. Another client's MGET
  of 1.5 MB waited for up to 10 s.
- **Cause.** While open streams pinned too much memory, the spooler barred every new one. With no room to spool, that lasted
  until they were cut off.
- **Fix.** Only the parts of the budget that slow streams use are barred. So a reply of up to 8 MiB gets by a long one.
- **What is left.** A longer reply still waits behind slow long ones, and likewise for brief replies and whole results. To undo
  the bar would bring back a node that runs out of memory. To cut readers off sooner would fail their requests. Neither was tried.
- **Test.** `TestABriefStreamWaitsOnlyForBriefOnesThatPinTooMuchMemory`, in `internal/server`. The script in `test/known` reads
  12 MB where the tester's read 1.5 MB, and is expected to fail.
- **Cost.** Each of the three parts may pin the memtables of another moment before it is barred.
