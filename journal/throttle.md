# Slow writes in long runs

**Decision: Pebble's files are written at a measured pace** (`internal/store/engine/demand.go`). That pace is now one of the [pacer](pacer.md)'s streams.
Up to [the last section](#with-two-million-players), this is about the store of `b028ebb`, which kept saves in Pebble and gave a compaction a thread of its own.

## The problem

Runs of 20 s at peak kept write p99 near 15 ms. Four runs of 2 to 13 minutes had 40 to 377 ms, against a limit of 25, while reads mostly stayed quick.
An older build was no better. So I recorded the disk's own counters beside each second's latency. On a quiet host (measured, one run of 110 s):

| Seconds whose write p99 was | How many | Written, MB/s | Freed, MB/s | A disk write took |
|---|--:|--:|--:|--:|
| under 16 ms | 88 | 276 | 46 | 0.20 ms |
| 16 to 25 ms | 19 | 421 | 281 | 0.33 ms |
| over 25 ms | 3 | 669 | 841 | 0.80 ms |

The slow seconds are the compactions. All five nodes take the same writes, so they all compact at once, about every 21 s, each as fast as it can. A write needs
five syncs on that one disk. Another run, on a busier host, also had slow seconds at an ordinary rate of writing, in which the disk was simply slower.

## Tried (measured)

| Alternating runs of 110 s | Write p99, ms | Read p99, ms | Seconds with a write p99 over 16 ms |
|---|---|---|---|
| As it was | 47, 18 | 6.8, 4.2 | 44, 22 |
| A prototype: all files together at 80 MB/s a node, and deletions at 64 | 13, 14 | 3.8, 3.7 | 6, 12 |

A fixed rate would let a flood of writes outrun the flushes. So each file is written at 1.5 times the rate at which rows arrive, and at least 48 MiB/s. The limit is lifted while
anyone waits for a flush, while Pebble stalls, and while L0 is twice as deep as it should be.

Then runs of five minutes, all with that throttle, in the order shown. The last column is how long the machine waited for its host, of about 6,000 s of CPU.

| | Operations per CPU second | Read p99 | Write p99 | Waited |
|---|--:|--:|--:|--:|
| Two spare threads | 44,800 | 8.5 | 37 | 372 s |
| Three | 43,800 | 4.0 | 22 | 13 s |
| Two, and deletions paced | 45,000 | 7.4 | 63 | 238 s |
| Two | 44,600 | 6.0 | 21 | 193 s |
| Three | 43,100 | 4.5 | 22 | 37 s |

**This comparison failed:** the host was quiet for exactly the runs with three threads. It does show what the third costs, about 3%. On the guess that it helps only
during a compaction, which holds a thread for seconds, it now runs only then (`a27adb9`). A later comparison [showed no gain](links.md#each-trick-taken-away-measured-with-the-earlier-server-six-runs-each), and the thread is gone.

## What went wrong

A reviewer found three faults in the first version (`6892c85`), and measured the first two.

- Incoming copies went through the same file system wrapper, so they were held to 48 MiB/s.
- Pebble's pacing of deletions also holds up `Close`, although its comment says otherwise: 11 s after a large drop. It had shown no gain by itself in two tries, so it is gone.
- While Pebble stalls no rows arrive, so the pace fell just when it should rise.

## Memory

A slow disk lets memtables pile up outside Go's heap. In 30 minutes on a busy machine one node reached 2.18 GB, where 2.07 is promised; that cause is reasoned. One malloc arena in place of
many saved only 40 MB (measured). Leaving room for the worst case would make the collector run half as often again. So the heap's limit now gives way only when the rest grows (`d259630`).

## More garbage, fewer copies

Pebble's counters showed five blob files rewritten a second on each node. With 1 GB of saves and 21 MB/s of overwrites, the files too young to rewrite hold more than the 30% of garbage
allowed, so each older file is copied once a minute, however little that frees. `1cd1c4d` let a small store keep up to 2 GiB of garbage.

| Five minutes at peak, alternating (measured) | Disk writes, MB/s | A node's tables and blobs, in other runs | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| `267d1bf` | 345, 343, 343 | 2.1 GB | 4.8, 11, 11 | 18, 42, 38 |
| `e67d1aa`, which also [looks ahead](cpu.md#a-fourth-round-waiting-for-memory) | 304, 303, 303 | 3.7 GB | 15, 14, 11 | 43, 44, 33 |

The two sizes are rough: the first run lasted 150 s, and the second ended after about 200 s, when a disk that it shared filled up.
It saved 12% of the writes and no latency, which was its purpose, so it was removed (`2aab313`). The first row also shows how much the machine matters: one build, the same bytes written, and a p99 of 18 or 42 ms.

## What pacing cannot do

The disk takes about 330 MB/s for 130 MB/s of saves on five replicas, since each is written to the log and then to a blob file. When the host's disk is slow
for a while, pacing cannot help. Keeping large values in the log alone would nearly halve that (reasoned), at the price of collecting the log's garbage ourselves.

## With two million players

The rule that lifted the limit while the first level was deep turned out to be a cliff. A bulk load ends with a deep first level on every node,
so the next half minute was compactions at full speed on one disk. Now the pace rises with the square of the depth, and is lifted only for a flush that someone waits for, or a stall.

| `many-players` at the peak (measured, one run each, on separate quiet machines) | Length | Read p99, ms | Write p99, ms | Loading, s |
|---|--:|--:|--:|--:|
| The limit is lifted when the first level is deep (`24e2c6b`) | 50 s | 9.4 | 204 | 260 |
| The pace rises by degrees (`070eb6e`) | 5 min | 8.5 | 30 | 300 |

The lengths differ, and a longer run dilutes a bad start, so this is a hint and not a proof. Half a minute is still a tenth of the longer run, which a p99 would show.
The price is a slower load. Near its end one healthy node was [kept out as slow](sick-nodes.md), which is not mended.
