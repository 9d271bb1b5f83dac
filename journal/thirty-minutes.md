# Thirty minutes at the peak

**Missed. Five minutes of thirty kept both limits,** eight the reads' and ten the writes'. Over the whole run the p99 was **15.4 ms for reads and 49 for writes.**
All 1,125 million operations were answered, with no error, no change of view and a correct ledger. Figures are measured unless marked (reasoned).

The host took 13 to 21% of the cores for the first eleven minutes, and none of those kept the reads' limit. Of the eight minutes in which it took under 1%, five kept both.
So the host explains most of the miss, and not all: the disk still stalls, and reads have little to spare.

## The question, written before the run

No run of thirty minutes has kept the limits. Since [the last](speed-history.md#thirty-minutes), a node writes a third fewer bytes, its log no longer waits for the tables,
and request IDs have left the compactions. Does the peak with real saves now keep both limits in every minute, with the default settings, on one machine and one disk?

## What was run

    LEAVE_GB=12 PLAYERS=35000 TIMELINE=1 bench/measure every-minute

It is one run of `d2fa089a`: five nodes, 400 chains, the default cache, and request IDs kept for a day. Loading took 18 s.

- **It had 18 cores of a virtual machine's 32** (Intel Xeon), for the nodes, the managers and the generator together. Tests and builds kept the other 14 busy, with their data in memory.
  Nothing barred other programs from the 18, and builds still wrote to the disk. The device took a median of 10 MB/s more than the nodes wrote.
- **It had 35,000 players,** where earlier runs had 100,000. The disk had 50 GB free, of which 12 had to stay, and the run's request IDs took 11.5. It ended with 14.4 free. Every save was in memory.
- **The bare sync before the run was not alone.** In 10 s beside idle nodes, just after a build, it took 0.8 ms, with a p99 of 260 and a worst of 321. [The bare disk](#removing-a-file-stalls-the-disk) was tried earlier.

## Every minute

A minute keeps a limit if at most 1% of its requests are late. Live data is the managers' count, which includes request IDs, and overwritten saves until the next sweep.

| Minute | Kept | Reads, ms: p50; p99; worst | Writes | Seconds over the limit: reads; writes; writes with a bare sync over 10 ms | A bare sync, ms: p50; p99; worst | µs of CPU an operation | Stolen, % | Largest node, GB | MB/s: the nodes wrote; the device took; it discarded | A node's folder; its live data, GB |
|--:|---|---|---|---|---|--:|--:|--:|---|---|
| 1 | Neither | 1.7; 8.8; 42 | 12.0; 28.7; 216 | 50; 15; 5 | 1.0; 6.2; 147 | 11.2 | 16.6 | 1.20 | 351; 359; 52 | 4.9; 2.1 |
| 2 | Neither | 1.9; 13.3; 158 | 12.5; 438.3; 901 | 59; 21; 4 | 0.9; 6.7; 493 | 11.8 | 16.4 | 1.32 | 293; 321; 185 | 4.1; 2.7 |
| 3 | Neither | 2.7; 29.6; 118 | 16.5; 73.7; 186 | 60; 47; 24 | 1.4; 12.0; 96 | 11.9 | 20.7 | 1.40 | 308; 318; 140 | 4.1; 2.7 |
| 4 | Neither | 2.2; 16.9; 89 | 14.2; 41.7; 143 | 59; 34; 5 | 1.2; 7.1; 19 | 11.9 | 18.8 | 1.28 | 297; 307; 121 | 4.1; 2.6 |
| 5 | Neither | 2.3; 17.5; 85 | 14.5; 41.5; 111 | 60; 40; 6 | 1.2; 7.3; 14 | 12.1 | 17.9 | 1.29 | 297; 305; 124 | 4.2; 2.6 |
| 6 | Neither | 2.0; 18.9; 110 | 13.2; 43.3; 115 | 59; 26; 8 | 1.0; 6.4; 15 | 12.0 | 16.0 | 1.30 | 300; 307; 119 | 4.3; 2.6 |
| 7 | Neither | 2.2; 12.9; 57 | 13.9; 35.1; 79 | 60; 32; 3 | 1.1; 6.8; 15 | 12.0 | 17.1 | 1.28 | 296; 304; 119 | 4.4; 2.6 |
| 8 | Writes | 1.7; 7.5; 59 | 12.2; 23.4; 91 | 58; 6; 1 | 1.1; 5.2; 11 | 11.8 | 15.6 | 1.23 | 293; 303; 102 | 4.6; 3.2 |
| 9 | Neither | 1.7; 9.0; 65 | 11.8; 27.6; 160 | 60; 16; 4 | 0.9; 5.0; 93 | 11.6 | 15.3 | 1.24 | 298; 306; 127 | 4.7; 3.2 |
| 10 | Neither | 1.8; 8.8; 56 | 12.2; 25.9; 68 | 60; 9; 2 | 0.9; 5.5; 28 | 11.8 | 15.3 | 1.27 | 299; 308; 125 | 4.7; 3.2 |
| 11 | Neither | 1.9; 186.4; 537 | 12.5; 182.3; 383 | 54; 24; 6 | 0.9; 6.6; 17 | 11.9 | 12.9 | 1.49 | 300; 308; 110 | 4.8; 3.2 |
| 12 | Neither | 1.3; 126.5; 348 | 11.1; 150.5; 272 | 41; 28; 14 | 0.8; 7.5; 45 | 11.6 | 4.2 | 1.64 | 314; 324; 149 | 4.9; 3.0 |
| 13 | Reads | 1.1; 4.5; 31 | 9.7; 28.2; 118 | 13; 17; 10 | 0.5; 6.0; 78 | 11.2 | 0.9 | 1.30 | 299; 315; 123 | 4.9; 3.0 |
| 14 | Both | 1.0; 4.0; 24 | 9.5; 18.6; 63 | 8; 7; 5 | 0.4; 4.7; 43 | 11.0 | 0.2 | 1.27 | 298; 306; 100 | 5.0; 3.7 |
| 15 | Writes | 1.2; 6.8; 45 | 10.6; 24.1; 58 | 29; 13; 3 | 0.8; 5.7; 13 | 11.7 | 5.5 | 1.22 | 292; 307; 123 | 5.0; 3.6 |
| 16 | Both | 1.0; 3.7; 20 | 9.0; 17.2; 44 | 8; 2; 1 | 0.4; 4.0; 12 | 9.7 | 0.7 | 1.30 | 304; 311; 125 | 5.1; 3.6 |
| 17 | Neither | 1.1; 6.4; 60 | 10.0; 28.2; 101 | 20; 9; 5 | 0.6; 5.7; 69 | 11.5 | 2.9 | 1.35 | 301; 311; 125 | 5.3; 3.6 |
| 18 | Writes | 1.1; 5.5; 62 | 10.0; 24.1; 70 | 19; 11; 9 | 0.5; 5.7; 36 | 11.6 | 1.4 | 1.25 | 301; 311; 125 | 5.3; 3.6 |
| 19 | Both | 1.1; 5.0; 51 | 9.9; 23.8; 71 | 12; 10; 4 | 0.5; 5.7; 21 | 11.6 | 0.9 | 1.22 | 300; 309; 123 | 5.4; 3.6 |
| 20 | Both | 1.1; 4.2; 23 | 9.8; 19.7; 78 | 9; 5; 3 | 0.6; 5.2; 46 | 11.5 | 0.2 | 1.27 | 304; 313; 119 | 5.5; 3.7 |
| 21 | Both | 1.1; 3.9; 26 | 9.7; 24.4; 117 | 7; 9; 9 | 0.6; 5.0; 65 | 11.4 | 0.8 | 1.27 | 290; 303; 109 | 5.7; 4.2 |
| 22 | Reads | 1.1; 5.0; 31 | 10.0; 49.7; 186 | 12; 19; 12 | 0.6; 6.8; 131 | 11.7 | 1.8 | 1.38 | 303; 322; 126 | 5.7; 4.2 |
| 23 | Reads | 1.1; 4.2; 97 | 9.7; 35.1; 297 | 7; 13; 11 | 0.5; 5.9; 135 | 11.4 | 0.9 | 1.29 | 303; 319; 127 | 5.7; 4.1 |
| 24 | Neither | 1.3; 5.8; 46 | 10.9; 26.8; 69 | 22; 19; 8 | 1.0; 6.5; 40 | 12.2 | 5.1 | 1.27 | 303; 314; 122 | 5.8; 4.1 |
| 25 | Neither | 1.5; 10.3; 93 | 11.6; 42.0; 115 | 44; 22; 15 | 0.9; 7.8; 56 | 12.7 | 7.4 | 1.31 | 305; 319; 125 | 5.8; 4.1 |
| 26 | Neither | 1.5; 8.9; 98 | 11.8; 54.3; 194 | 52; 23; 11 | 0.9; 7.9; 132 | 13.0 | 4.9 | 1.33 | 307; 324; 125 | 6.0; 3.9 |
| 27 | Writes | 1.2; 6.2; 36 | 10.6; 24.1; 50 | 31; 12; 2 | 0.6; 6.1; 11 | 12.5 | 1.2 | 1.34 | 296; 304; 114 | 6.0; 4.6 |
| 28 | Neither | 1.3; 8.1; 44 | 11.6; 34.3; 104 | 44; 31; 10 | 1.0; 8.4; 79 | 12.7 | 2.9 | 1.26 | 294; 304; 117 | 6.2; 4.7 |
| 29 | Neither | 1.2; 5.8; 51 | 10.6; 27.6; 84 | 24; 11; 10 | 0.7; 7.1; 27 | 12.6 | 0.5 | 1.28 | 306; 315; 127 | 6.2; 4.7 |
| 30 | Writes | 1.2; 6.0; 42 | 10.8; 25.0; 69 | 27; 14; 5 | 0.8; 6.1; 31 | 12.6 | 1.6 | 1.24 | 307; 319; 127 | 6.1; 4.5 |

| The aim | Found |
|---|---|
| Both limits in every minute | **Missed** |
| Level memory | Met: 1.2 to 1.4 GB, but for 1.6 in the backlog of minutes 11 and 12 |
| The last ten minutes cost no more CPU than the first | **Missed:** 12.2 µs against 11.8. The last four cost a tenth more than minutes 13 to 23, on a host about as calm. We did not find why |
| 1.7 bytes for each byte logged | **Missed:** a node wrote 60 MB/s, for 32 of log, or 1.9 |
| A folder of 1.4 times its live data | **Missed.** The table ends at 1.36, but that count is too high, and half of it is request IDs. Without those, 3.9 GB hold about 1.9 |

| Beside earlier runs, each on another day's host | For | Players | µs an operation | Read p99, ms | Write p99 | Seconds with late writes | MB/s written |
|---|--:|--:|--:|--:|--:|--:|--:|
| [`88b7957`](speed-history.md#thirty-minutes), on 32 cores, keeping IDs for five minutes | 30 min | 100,000 | 16.7 | 6.4 | 293 | 43% | 420 |
| [`e1856781`](where-time-goes.md#single-requests-followed-through-five-nodes), on 32 cores, traced | 7 min | 100,000 | 17 | 5.8 | 379 | 54% | 444 |
| This run | 30 min | 35,000 | 12.0 | **15.4** | 49 | 30% | 302 |

## Where the time goes

Each third has about 20 profiles of 10 s, of the nodes in turn. The processes' times include some of what the host took, so the first column adds up to more than the cores.

| | The first ten minutes | The last ten |
|---|--:|--:|
| **The nodes' CPU for an operation, µs** | 11.80 | 12.23 |
| Times [the prototype's 2.5](where-time-goes.md#the-limit-of-the-design) | 4.7 | 4.9 |
| **Computing,** and its share of the 18 cores | 8.71; 30% | 9.02; 31% |
| The store, without Pebble | 3.18 | 3.30 |
| Clients' requests | 2.28 | 2.37 |
| Replication | 1.71 | 1.63 |
| Pebble | 0.82 | 0.97 |
| Polling, sleeping and waking | 0.54 | 0.57 |
| Garbage collection, and the rest | 0.18 | 0.18 |
| **Sending:** calls on sockets | 1.72; 6% | 1.73; 6% |
| **On disk** | 1.36; 5% | 1.48; 5% |
| Calls on blob files | 0.78 | 0.88 |
| The log's calls | 0.42 | 0.40 |
| Tables, the feed and other files | 0.16 | 0.20 |
| The generator, over the whole run | 25% | 25% |
| **Waiting:** for the host | 17% | 3% |
| Idle for the disk | 3% | 5% |
| Idle for requests or the round | 23% | 23% |

## Why the late minutes were late

These are the last 1,728 seconds, sorted by what the host took in each. Beside the run, a bare loop slept for 2 ms at a time on the same cores.

| The host took | Seconds | Reads were late in | Writes | The median second's p99, ms: reads; writes | Of the bare loop's lateness |
|---|--:|--:|--:|---|--:|
| Under 1% | 728 | 23% | 18% | 3.9; 17.2 | 1.4 |
| 1 to 5% | 209 | 51% | 32% | 5.1; 20.9 | 1.7 |
| 5 to 15% | 320 | 84% | 39% | 7.2; 23.3 | 1.9 |
| More | 471 | 99% | 43% | 8.0; 23.9 | 2.0 |

- **Reads wait for cores.** Even in a calm second a bare sleeper wakes 1.4 ms late, and a read needs several wake-ups. In 20 s of the ninth minute, each node's threads waited 0.8 s a second for a core, and the generator's 4.0.
- **On a calm host, writes wait for the disk.** A bare sync took over 10 ms in 86 of the 132 calm seconds with late writes, and in 11 of the 596 others. Those seconds had a median of 337 MB written and 166 discarded, against 314 and 143.
  The worst write, of 0.9 s in minute 2, came in the minute of a bare sync of 0.5 s. Whose bytes caused each stall was not traced, so ours are not excused.
- **Minutes 11 and 12 ran out of cores.** For 20 s, something other than the nodes used three more of the 18, and reads took up to 0.5 s. The record cannot tell the generator from another program.

## Removing a file stalls the disk

**Decision: a removed file gives its blocks back a MiB at a time** (`store/disk/shrink.go`). We had blamed the stalls on the bytes written. Most were the discards of removed files, which this disk (ext4 with `discard`, and no journal) makes as each is removed.

`FILES=25 FOR=35s OLD=... bench/bare-disk` makes five nodes' writes with no Picket, and always the same bytes. These are all its runs, in turn on a machine where others built and tested. Those marked \* took 18 s, in a throw-away copy of the script, and the last took 85.

| An old file of 32 MiB is | A write's p99 in each run, ms | Seconds over the limit | The worst write |
|---|---|--:|--:|
| Removed | 56, 63, 81\*, 71, 81, 59 | 116 of 193 | 152 |
| The same, with 7 MB/s of files in place of 25 | 23\* | 3 of 18 | 79 |
| Written over | 8, 9, 12 | 1 of 105 | 51 |
| **Cut by a MiB at a time** | 11\*, **111, 234,** 13, 15 | 16 of 208 | **471** |
| Kept | **837**\* | 4 of 18 | 942 |

Three runs had a long stall that we did not explain, one of them with no discards of its own. Other programs' writes are the likely cause (reasoned). Only in the last run was the device watched, and nothing else wrote much then.

- **Writing over is best,** but suits only blob files and segments: tables and the feed cannot have a stale end. Their 7 MB/s already stall the disk in one second of six.
- **Cutting suits every file,** and changes no format. The name goes at once, so no part of the store knows. A file is cut only if it has no name left, its folder is synced, and Linux grants a lease that shows that nothing else has it open.
- **It costs** room that returns seconds later, and so it stops on a disk with less than twice its reserve free. A killed node must free such files as it exits, which may delay the proof of its exit (reasoned).
- **Its own gain in Picket is hardly measured.** One node with saves of 100 KB had no second of 85 over the limit with it, and two without. A bare sync took over 10 ms in 237 of this run's 1,800 seconds, and in at least 664 of `88b7957`'s, which also wrote more.
  A file system with a journal gathers its discards, and may gain nothing.

## What stands in the way

1. **The cores.** The generator and the nodes keep two thirds of 18 shared cores busy. The limit for reads can be judged only on cores of their own, and this run had none. With a calm second's p99 at 3.9 ms, little is to spare even then.
2. **Five nodes still discard 120 MB/s, and write 300.** A sweep's moves are the most of the first, and over a quarter of the second. Writing them over emptied files would end most discards (reasoned). A disk for each node would have a fifth of both.
3. **Request IDs fill the disk:** 4.6 GB an hour on each node. So this disk cannot show a day, nor data that does not fit in memory.
