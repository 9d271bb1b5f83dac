# Never lengthen a stall

A disk that stalls costs its stall. Picket added to that in three ways. Every figure here is from three cores of a busy host.

## The log waited for the tables

The spare segment was made after a flush of the tables, whenever the oldest segment needed one. At the peak a segment lasts a second, and that flush took a median of 756 and 1,304 ms in two runs.
The writer waited over 25 ms for its spare in 18 of 2,341 rotations, and up to 1,285.

**Decision: nothing that only saves work may hold up a write** (`wal/checkpoints.go`, `wal/spare.go`).

- The flush runs aside, and so can keep to its pace. The log goes by the last checkpoints that it has heard of, which can only make it keep more.
- It must not fill the disk, so it hurries the flush once it has grown by an eighth, and waits once it has grown by half. At the peak that is after 17 s.
- The zeros end when their segment is needed. Until then the full one grows, by up to half. Retired files are removed aside.

More spares in hand would only have put the wait off (reasoned). Tests with a flush that hangs, and a folder that does, show both bounds. **The gain at the peak has not been measured.**

## The write window

The slowest writes of a long run lay unread for 451 ms. The window grows by a sixteenth in 25 ms, and halves when a write is late, which is just when the same traffic needs more of it.

| Option (reasoned) | |
|---|---|
| Do not shrink for slow commits | A flood makes commits slow too, and purchases then wait behind 4 MiB of it |
| Twice the rate times the latency, as BBR has | Under a flood the latency grows with the window, so it runs away |
| **The same, with the rate from before the trouble** | Built (`throttle/flow.go`). The rate is learnt while the window has room, and fades in half a second while clients fill it |

One node took a head's share of the peak, 5,000 writes a second on five connections, with commits of about 13 ms. All its syncs were held for 100 ms, five times, and then each took 40 ms for 4 s.

| Three runs each | The median write was late after a stall for, ms, in steps of 25 | Slowest write of the slow spell, ms |
|---|---|---|
| Without | 50, 500, 325, 50, 50; 25, 50, 25, 25, 50; 25, 50, 50, 25, 500 | 537, 639, 281 |
| With | 50, 50, 50, 300, 25; 25, 25, 25, 50, 25; 475 to 500, all five | 199, 174, 354 |

The count ends at 500. The host swamped the last run, whose median was 49 ms before any stall, and other work ran on the same cores in the first.
**So I was wrong that a short stall is the window's worst case.** The old one mostly recovered from that within 50 ms too. The gain is in slow spells, where a commit alone takes about 160 ms.

My first version learnt only while every commit was in time, and the usual window had room. At three times this rate it learnt nothing. That trial also showed the next limit:
one connection queues about 3 MB of writes, a sixteenth of the node's budget, however large the window is.

## A read that was meant not to wait

A save is tried in the page cache with `RWF_NOWAIT`, on the event loop, and behind Go's scheduler. But on a miss that call starts the fetch, and waits for a place in the device's queue.
Go cannot take the thread's processor away meanwhile, so its next collection stops the whole node. The call may also write the file's time of access, through the file system's journal.

Now `cachestat` says first whether the pages are there, and the files are opened without access times. That is one more system call for each save that is read.
**It cost more on a miss:** pipelined saves of 10 KB from the disk took 143 µs of CPU each, where they had taken 60, since each read put a disk reader to sleep. [Much of that is won back](#starting-the-fetches-together).
Before Linux 6.5 the read goes through the scheduler, so a stall holds that worker of the loop, but neither leases nor reports.

**The call would have killed every node that runs under our own unit.** `SystemCallFilter=@system-service` lacks it (systemd 252), and answers with SIGSYS, which cannot be caught.
A new unit alone is no cure, since an upgrade replaces only the program. So a service with a filter reads as on an older Linux, unless its unit sets `PICKET_CACHESTAT=allowed`, as ours now does.
The test plants such a filter. It has not been run under systemd itself.

A node's disk was frozen for 3 s, while 400 clients asked for saves that were not in memory. Another read a wallet:

| Its slowest read, ms | |
|---|--:|
| `e1856781` | 2,871 and 2,923 |
| Now | 6 and 5 |

Reading the code found more. A report took two locks that were held while the disk was asked for its room, or the folder's label was written; it takes neither now. These are left:

- A map waits for a sync if it changes the settings, the nodes, the slots, or a chain's gaps, or once in 10,000 versions (M5). A plain change of view does not.
- A report lists the folder `aside` if that has files, and waits for a head whose write is reading from the disk.
- The program's own pages can be evicted, and are then read from the disk.

## Starting the fetches together

The loop now lists each value that it misses, and the next disk reader starts the fetches of the whole list before its own read (`blob/fetch.go`). That needs no thread of its own, and so no wake-up.

One node of each build had 12,000 saves of 10 KB, which left the page cache before each turn. The builds took five turns each, on four cores of a busy machine. Cells are µs of CPU for a `GET`: the median, and the range.

| `GET`s at a time | `e1856781` | Before | Now |
|--:|--:|--:|--:|
| 400 | 55 (44 to 57) | 76 (66 to 88) | 61 (49 to 64) |
| 16 | 57 (52 to 59) | 76 (73 to 86) | 55 (50 to 61) |
| 1 | 110 (103 to 161) | 131 (120 to 218) | 124 (115 to 128) |

**Deep pipelines and lone reads still take about a tenth more than in `e1856781`,** and a quarter more in an earlier run at 400 (47 against 38).
A lone read is also answered about 80 µs later, since its fetch no longer starts while its reader wakes. This disk is quick, so the loss to be won back was 1.4 to 1.7 times here, and not 2.4.

- My first version listed only the misses of the general path, and gained nothing (62 to 75 µs, against 59 to 71). A short read that misses goes straight to a disk reader.
- Starting the fetches before a reader counts as waiting, so that no other is woken meanwhile, was no better (45 to 66 µs, against 44 to 59).
- A miss still takes one system call more than in `e1856781`.

### Winning back the rest

The two builds' profiles, at 400 at a time, spent the same on starting fetches. The new one lost on wake-ups: replies came back one by one, and each had its connection write the socket and split its input again.

The same trial had 8,000 saves and seven or nine turns. Compare only within a row.

| At 400 at a time | `e1856781` | Before it | With it |
|---|--:|--:|--:|
| The reader answers as a batch would, straight into the reply, and starts the fetches before it counts as waiting | 48 (45 to 55) | 57 (54 to 70) | 57 (52 to 71) |
| **It also reports up to 16 quick jobs of a connection together** | 44 (38 to 47) | 46 (42 to 49) | 41 (37 to 43) |

The first gained nothing measurable at that depth, and at 16 it took 72 µs against 84, within wide ranges. A finished job waits at most 2 ms for one that stalls.

| Both, at the end | `e1856781` | `eba6c2f8` | Now |
|--:|--:|--:|--:|
| 400 | 49 (46 to 62) | 57 (54 to 63) | 50 (48 to 55) |
| 16 | 58 (55 to 75) | 68 (61 to 79) | 46 (43 to 76) |
| 1 | 116 (110 to 149) | 133 (116 to 165) | **141 (114 to 185)** |

**A lone read on an idle node is still a fifth dearer, and about 110 µs later.** In `e1856781` its data arrived while the reader woke, and now the reader sleeps once more.
Only the event loop could start that fetch sooner. A stalled disk would then hold its connection, with the replies that were ready, so I left that (reasoned).
