# One pacer for background I/O

**Decision: every long job names the rate that it needs, and one pacer grants them all a share that falls as the log's syncs slow down** (`internal/store/pacer`).
Sweeps follow one another without a pause. A save was [still written twice](#writing-a-save-once) (but see [the later design](writing-a-save-once.md)), and [`large.go` stays](#the-cache-of-large-keys).

Every figure here is from a shared machine with a load average of 90 to 170 on 32 cores, one run each unless it says otherwise. Bytes can be trusted. Times are hints.

## The problem

Five minutes of `real-saves` stalled for seconds. Five nodes wrote 280 MB/s to their one disk, and twice that whenever they swept, which they all did at once.
Pebble's files, sweeps and copies each had a throttle of their own, backups had none, and none of them knew how the log was doing. A sweep moved values at four times
the rate at which new ones came, read them while it held up its chain's write-backs, and ended with an unpaced flush and a forced collection.

## Options (reasoned)

| Option | |
|---|---|
| One budget in bytes a second, divided among the jobs | Somebody has to know what the disk can do. ScyllaDB measures that at set-up, but a shared or rented disk changes by the minute |
| One budget that grows until syncs slow down, as TCP's does | It finds the limit by hurting clients, again and again. Upkeep would run in bursts, at whatever the disk can bear |
| **Each job asks for what it needs, and all give way together** | Built. Upkeep is even because it asks for no more than keeps up. It cannot starve, since it asks for more as it falls behind, as in ScyllaDB's controllers |

"Slow" is relative to the disk's own usual sync, so that a disk which always takes 10 ms does not copy at an eighth of its rate for ever.

## Sweeps (measured)

One node, the 100,000 players of `real-saves` (4.8 GB of saves), and the peak's 25,000 writes a second offered for four minutes.
The node was short of CPU in all three runs and took 84% to 98% of the load, the last run least, which flatters its rates.

| | Written in a second, MB: mean | p95 | Most | Blob files at most, GB | Resident at most, GB |
|---|--:|--:|--:|--:|--:|
| `622ca45` | 81 | 126 | 147 | 9.1 | 1.36 |
| Count, then move at a pace (`7751632`) | 68 | 115 | 133 | 7.9 | 1.41 |
| Count for the next while moving | 52 | 85 | 102 | 8.1 | 1.29 |

The rates leave out the first minute, in which there is nothing to sweep. In that minute the last run had one second of 166.

**I guessed that pacing the moves would be enough.** But the count took a third of each round and moved nothing, so the moves still came ten seconds on and eight off.
The walk that moves now counts as well. Its count is a round old when it is used, which costs a little room and halves the walking.

The machine was too busy to show what the pacer does for latency. [docs/run/speed.md](../docs/run/speed.md) has runs on a quiet one, with a bare `fdatasync` beside them.

## Sweeps walked through every request ID

**A sweep now reads a chain's request IDs once, and not in every round** (`b0a410b`).

A walk is cheap only while the tables are small beside the saves. But it also read the request IDs, since a reply of over 1 KiB went to a blob file like any value.
Those grow by about 90 MB a minute at the peak, for a day. No short run can show that. I found it by reading, after a profile had put 8% of a node's CPU on the walk.

An ID now keeps its reply in the tables. It can still have a reference: from an earlier build, or because its 19 bytes happen to look like one. So each chain lists such keys in memory, from one full walk.
Pebble's block properties could skip the blocks without references, and need no list. But a skipped block hides its deletions too, so the walk would meet references that are gone (reasoned, not built).

One node had a machine of 8 cores and a disk to itself, with the generator beside it. For 30 minutes it took one node's share of the peak in `real-saves`: 120,000 reads and all 25,000 writes a second, with no replication.

| Measured, one run each | CPU seconds in each of minutes 2 to 6 | 26 to 30 | Read p99, ms | Write p99 | Slowest write | Largest, GB |
|---|--:|--:|--:|--:|--:|--:|
| Before | 108 | 155 | 1.7 | 5.9 | 136 | 1.42 |
| After | 129 | 147 | 3.8 | 9.5 | 62 | 1.32 |

The two machines differed: the second was a fifth slower from the start, and its host stole eight times as much. So compare each row with itself, and not the latencies.
Both rise by a sixth when the moves begin, in the seventh minute. After that the first climbs by a quarter, from 128, and the second does not. **Both kept the limits, with no error, and their blob files stayed between 6.3 and 7.5 GB.**
So I was wrong to think that the walk explained the bad latencies of earlier long runs. It would have mattered after hours.

The same run of `many-players` had a quarter of its machine's time stolen, and p99s of 39 and 111 ms, with no error.

## Writing a save once

The prototype (`b788173`, removed in the next commit) puts a large value in its blob file, syncs that, and logs only the reference. It has the I/O of the real thing, and no recovery.
One node, 20,000 players, 20 s, with the change feed off:

| Writes offered a second | | Bytes written for each that went to a blob file | A sync, ms: p50 | p99 | Write p99, ms |
|---|---|--:|--:|--:|--:|
| 10,000 | Twice | 2.46 | 0.4 | 5.0 | 10 |
| | Once | 2.09 | 1.2 | 16.5 | 28 |
| 25,000, more than it could take | Twice | 2.23 | 1.0 | 11 | |
| | Once | 1.80 | 2.9 | 22 | |

**It does not pay.** I expected it to save 40% of the bytes, and it saved 15% to 19%. Each commit now writes part of a page to two files, which probably eats the rest (reasoned).
Every write, a purchase too, waits for two syncs in a row, and the one of a growing file also waits for the file system's journal. That tripled the time of a sync, which is what the pacer is there to protect.
A whole version would also make the log a root for sweeps, and leave a new save with one copy on the node in place of two.

## The cache of large keys

`store/large.go` was to go unless a benchmark showed a gain. One does. A node held eight hashes of 20,000 to 55,000 fields, and one client read them whole.

| Node's CPU for one HGETALL, once warm (measured, two runs of each) | ms |
|---|--:|
| With it | 3.4 to 3.7 |
| Without | 8.2 to 9.3 |

## Memory while catching up

A node with a cache of 512 MiB once reached 1.9 GB as it caught up. **I could not reproduce that:** with a cache of 64 MiB, where 1.07 GB is promised, a node that returned after 6 s or a minute reached 0.74 to 0.92 GB.
Heap profiles and reading found four things that could add the rest, and each is now bounded:

- Every learner could have 1.25 MB waiting to be applied, which is 500 MB for 400 chains. A node's learners now share 8 MiB for their fetches.
- The log's queues kept the size of their largest burst: 90 MB in one profile.
- A replay read each chain's whole log, and queued its large values with no limit.
- Pebble evicts blocks to make room for a memtable, but malloc kept their memory. The node now has malloc give it back. That is the likely cause of the last column above.
