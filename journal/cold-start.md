# What bounds a cold start

**Decision.** Opening the tables no longer waits for a compaction (`b6330ab`), and a node loads first the chains that it heads (`32a7082`).
Loading is no cheaper than it was: it is bound by CPU, at about 10 core-seconds for each GB.

## A cluster under load

Five nodes held 200,000 players in 20 chains, 0.74 GB each, under 50,000 requests a second. Each had two cores, which it shared with its neighbours, and all shared one disk.
Every process was killed, the nodes' files were dropped from the kernel's cache, and all were started again, 15 times in three runs. Each ledger was correct.
Other work kept the machine busy, so the times are noisy. All of these builds had the smaller log that is described below.

### Opening waited for a compaction

Most nodes opened in a second, but some took 4 to 15 s, and writes waited for the slowest. We guessed at reading the log, and then at the replay. Stacks showed that it was neither.
Pebble makes a log file even when its log is off. On opening it replays that empty file and flushes, the flush starts any compaction that is due, and `Open` then waits for that to end.
We pace compactions, to 24 MiB a second when no writes arrive. The node now removes the empty file first, so the compaction starts after `Open`.

| | Restarts | The slowest node opened in | Writes resumed after |
|---|--:|--:|--:|
| Before | 9 | 5 to 15 s in six, and 1 to 3 s in three | 8 to 17 s when a node was slow |
| After | 6 | 1 to 2 s | 3 to 5 s |

Pebble could also be held back by a scheduler of our own, but its interface for that is experimental, and a limit of zero compactions would make it divide by zero. Neither was built.

### Writes waited for the head's keys

A head runs each write against its state, under the replica's lock. Until the chain is loaded, each key is a read of the disk, one after another. Other members need no read to apply a write.
A node heads a fifth of its chains, so those now load first, and interrupt a chain that has been begun. The two orders took turns on one cluster, three times each.

| | In any order | Heads first |
|---|--:|--:|
| Writes' p99, 7 to 10 s after the restart | 0.8 to 3.7 s | 0.07 to 0.21 s |
| The slowest node loaded in | 12 to 14 s | 9 to 11 s |

Reads still took seconds until most keys were loaded, in either order.

### The build that was kept did worse

It has both changes, and the log of up to 1 GiB. In two more restarts, on a machine that was twice as busy, nodes opened in 2 to 3 s and writes resumed after 5 s.
But their p99 stayed near 2 s until the loading had nearly ended, at 14 to 16 s. We do not know whether that came from the busy machine or from the longer log.

### Tried, and not kept

Each of the first three was run once, together with heads first.

| Option | What we saw |
|---|---|
| Put off the write-backs of chains that are not loaded | No gain. The backlog was at most 36 KB whenever we looked, so the guess that it holds up writes was wrong at this size |
| Run a cold head's writes outside its lock | No gain: a p99 of 80 to 180 ms during the loading, against 60 to 200 |
| Let one cold read run at a time | Unclear, since two nodes were slow to open. Cold reads took 18% of a node's CPU without it. On a slow disk it would starve reads (reasoned) |
| A log of 256 MiB unless a learner holds it | A start reads a quarter as much. Under 25,000 writes a second the CPU was the same, but reads' p99 was 140 ms against 54, and writes' 489 against 1,275: one run each, too noisy to judge. It also shortens what peers can supply to a damaged log. It is worth measuring on a quiet machine |

## One store, with no traffic

One store held 500,000 players in 400 chains: 3.75 million keys, 1.38 GB in memory, and a full log of 1 GiB. It was killed under 25,000 writes a second,
and opened four times with its files dropped from the kernel's cache. It had 12 cores, and no traffic. Other work kept the machine and its disk busy, so the times are noisy.

| | Time | CPU |
|---|--:|--:|
| Opening | 1.6 s, and once 13 s | 2.1 and 7.2 s |
| Opening, with 16 reads of the log at a time | 1.6 and 1.7 s | 3.9 s |
| Loading | 2.9 to 4.5 s, or 2.1 to 3.3 s a GB | 12 to 15 s |

Recovery reads all of the log, which is written past the kernel's cache. Its own CPU was 0.7 s, and the replay's 1.0 s. So a disk that reads 250 MB/s needs 4 s.
Reading side by side gained nothing on the disk's good runs, and was not kept.

| Of the CPU in loading | |
|---|--:|
| Putting keys in the cache; a third of that is the wait for a slot's memory | 35% |
| Pebble's iterator; three quarters of that is reading and caching blocks | 34% |
| The kernel's supplying fresh pages for the cache | 15% |

Ten loaders kept only about four cores busy. We do not know how much of that was the busy machine. The 9 s a GB that real machines showed is what this CPU time gives with one core to spare.
