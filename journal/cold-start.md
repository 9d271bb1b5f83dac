# What bounds a cold start

**Decision.** A node serves from the disk while it loads, and three things keep that usable:

- Go gets more threads than there are cores until the loading ends (`6452694`). This mattered most.
- Nothing but a client's request takes a miss meanwhile: write-backs, the log's flushes and sweeps wait for the loading (`01d2789`).
- Opening does not wait for a compaction (`b6330ab`), and a node loads first the chains that it heads (`32a7082`).

Loading itself became only about 15% cheaper. It costs 4 to 6 core-seconds a GB, and took 1.7 s a GB on six cores.

Every figure here is from a virtual machine whose other cores and disk were busy with other work, and from one run unless it says otherwise.

## The problem

After a power cut of 135 machines with 3 cores each, reads took over 5 s for 20 s, one write took 77 s, and loading took 21 s a GB. Yet a node's 4,600 misses a second are only half a core.

We gave one node the same 15 chains: 11 million keys, 4.1 GB. It took 4,600 reads a second, and as head the 920 writes that a real one applies. We killed it, and dropped its files from the kernel's cache.
On three cores and this machine's quick disk, **nothing went wrong**: it loaded in 22 s, with a p99 of 10 to 80 ms. On two cores, with a disk made to read 250 MB/s and to take 1 ms over a random read, it did:

| | Loaded in | Worst read p99 | Read p99 over 1 s for | Write p99 over 1 s for |
|---|--:|--:|--:|--:|
| `89e0f57` | 56 s | 3.9 s | 5 s | 30 s |
| Writes' misses overlap, write-backs wait, and one loader leaves a thread free | 60 s | 1.5 s | 6 s | 1 s |
| The same, with two loaders | 61 s | 2.6 s | over 17 s | 2 s |
| Two loaders, and 6 threads | 29 s | 0.3 s | never | 1 s |
| **10 threads, as kept** | 31 s; 36 s later, on a busier machine | 0.2 and 0.5 s | never | 1 s |
| 34 threads | 29 s | 0.3 s | never | 1 s |
| 10 threads, but write-backs do not wait (beside the 36 s) | 40 s | 0.4 s | never | 2 s |

The writes of the first second had waited for the restart itself. From the third second on, the kept build had a p99 of 10 to 65 ms. That disk needs 15 s to read the tables.

### Misses held Go's threads

We first guessed that the loaders had every core, and left one free. The node was then slow **with half its CPU idle**.
A goroutine that reads the disk keeps its thread's right to run Go code until the runtime's monitor takes it away, which can be 10 ms later. With two such rights, 32 disk readers ran nearly one at a time, and the loader waited behind them.
More threads also let the kernel interrupt a loader for a request. Go would look at the network only every 10 ms (reasoned).

### Write-backs took a miss for each key

A change to a key that is not cached cannot be written back without reading the key. A crash leaves minutes of changes to replay at this rate, and the first write to a chain started their write-back.
That took a fifth of the CPU, and stacks showed that it held the lock which that chain's loader needs. It now waits until the chain is loaded, when it reads nothing.
Up to 192 MiB of changes may wait. A crash at the whole peak left 73.

The log could force the same work: to free a segment it flushes all chains, in one goroutine, and its next segment waits for that. All writes would stop for as long as some hundred thousand misses take.
**We found that by reading, and no run of ours met it.** It needs a log that is nearly all unflushed, which a node with a small disk and few writes often has. The log now grows until the loading ends.

### A cluster

Five nodes with one core each held 200,000 players in 15 chains, 0.6 GB each, under 23,000 requests a second. All processes were killed, and their files dropped from the kernel's cache.

| | Full rate again after | Read p99 over 1 s for | Worst | p99 while still loading | Quarantined |
|---|--:|--:|--:|--:|--:|
| `89e0f57` | 12 s | 9 s | 9.7 s | seconds | one node |
| With the changes above | 5 s | 1 s | 1.7 s | 25 to 80 ms | none |
| The same, with loaders at `nice` 5; not kept | 5 s | 1 s | 1.5 s | 15 to 65 ms, for 2 s longer | none |

With the five nodes sharing six cores, each started five loaders, and reads took seconds for 9 s. A node assumes that the cores it sees are its own.

### Memory

With `--cache 4GiB`, and more keys than fit, a node peaked at 5.8 GB. That is 0.5 GB over its promise. Pebble's blocks come from `malloc`, which has an arena for each thread and keeps what is freed there.
With one arena the peak was 4.7 GB, and loading was no slower. Growing the cache's table also took a copy of it on the heap, in all shards at about the same time. It now grows in place.

## The cost of loading

`BenchmarkLoad`, with 1.4 GB of keys and no traffic. The same build's figures differ by a third from one hour to the next, so compare only within a line.

| Core-seconds a GB | Before | After | |
|---|--:|--:|---|
| Put keys in batches, a shard at a time, and keep one iterator: one core | 5.9 | 4.5 | kept |
| The same on six cores, three runs each | 6.1 to 7.2 | 5.5 to 5.9 | 1.7 to 1.8 s a GB, from 1.8 to 3.0 |
| Blocks of 32 KiB in place of 4: one core | 4.5 | 3.4 | not kept: each miss would read eight times as much, on a disk that the loader already fills (reasoned) |
| Read only 256 KiB ahead, so that misses do not queue behind loaders (`36a40bb`): six cores, three runs each | 5.5 to 5.9 | 7.1 to 7.9 | removed: clients' p99 was the same |

Half of what is left is Pebble's: it allocates, reads, checks and caches each block, and its iterators cannot be told to bypass the cache. A third is putting keys in our cache.
The kernel's supplying fresh pages took from nothing to 1.8 s a GB. Each GB also reads 0.9 GB, so **a disk of 250 MB/s bounds loading at 3.6 s a GB**, and 2 s needs 450 MB/s.

**On a machine that ran nothing else, 16 cores loaded at 1.49 and 1.38 s a GB** (`a5468ac`; two runs, each the mean of three loads of 2.7 GB). That took 8.7 and 8.0 core-seconds a GB, so only six of the cores were busy. We did not look for what the others waited for.

    taskset -c 0-15 go test ./internal/store -run xxx -bench Load -players 1000000 -save 100 -cache 8192 -benchtime 3x

## Opening

A store that was killed at the whole peak, with a full log of 1 GiB, opened in 1.8 s on three cores, with 2.4 s of CPU. Half of that is the replay. With the disk of 250 MB/s a node served after 5.2 to 6.3 s, of which 4.3 are reading the log.
Skipping the segments that the tables cover was not built: with few writes, they may cover almost none.

## The first attempt, with small chains

Its chains were a seventh of the real size, which hid the cost of the write-backs. Its figures are of the builds of that time.

### A cluster under load

Five nodes held 200,000 players in 20 chains, 0.74 GB each, under 50,000 requests a second. Each had two cores, which it shared with its neighbours, and all shared one disk.
Every process was killed, the nodes' files were dropped from the kernel's cache, and all were started again, 15 times in three runs. Each ledger was correct.
Other work kept the machine busy, so the times are noisy. All of these builds had the smaller log that is described below.

#### Opening waited for a compaction

Most nodes opened in a second, but some took 4 to 15 s, and writes waited for the slowest. We guessed at reading the log, and then at the replay. Stacks showed that it was neither.
Pebble makes a log file even when its log is off. On opening it replays that empty file and flushes, the flush starts any compaction that is due, and `Open` then waits for that to end.
We pace compactions, to 24 MiB a second when no writes arrive. The node now removes the empty file first, so the compaction starts after `Open`.

| | Restarts | The slowest node opened in | Writes resumed after |
|---|--:|--:|--:|
| Before | 9 | 5 to 15 s in six, and 1 to 3 s in three | 8 to 17 s when a node was slow |
| After | 6 | 1 to 2 s | 3 to 5 s |

Pebble could also be held back by a scheduler of our own, but its interface for that is experimental, and a limit of zero compactions would make it divide by zero. Neither was built.

#### Writes waited for the head's keys

A head runs each write against its state, under the replica's lock. Until the chain is loaded, each key is a read of the disk, one after another. Other members need no read to apply a write.
A node heads a fifth of its chains, so those now load first, and interrupt a chain that has been begun. The two orders took turns on one cluster, three times each.

| | In any order | Heads first |
|---|--:|--:|
| Writes' p99, 7 to 10 s after the restart | 0.8 to 3.7 s | 0.07 to 0.21 s |
| The slowest node loaded in | 12 to 14 s | 9 to 11 s |

Reads still took seconds until most keys were loaded, in either order.

#### The build that was kept did worse

It has both changes, and the log of up to 1 GiB. In two more restarts, on a machine that was twice as busy, nodes opened in 2 to 3 s and writes resumed after 5 s.
But their p99 stayed near 2 s until the loading had nearly ended, at 14 to 16 s. We do not know whether that came from the busy machine or from the longer log.

#### Tried, and not kept

Each of the first three was run once, together with heads first.

| Option | What we saw |
|---|---|
| Put off the write-backs of chains that are not loaded | No gain. The backlog was at most 36 KB whenever we looked, so the guess that it holds up writes was wrong at this size |
| Run a cold head's writes outside its lock | No gain: a p99 of 80 to 180 ms during the loading, against 60 to 200 |
| Let one cold read run at a time | Unclear, since two nodes were slow to open. Cold reads took 18% of a node's CPU without it. On a slow disk it would starve reads (reasoned) |
| A log of 256 MiB unless a learner holds it | A start reads a quarter as much. Under 25,000 writes a second the CPU was the same, but reads' p99 was 140 ms against 54, and writes' 489 against 1,275: one run each, too noisy to judge. It also shortens what peers can supply to a damaged log. It is worth measuring on a quiet machine |

### One store, with no traffic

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
