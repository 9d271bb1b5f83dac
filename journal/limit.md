# The limit, measured

"Picket" here is `e1856781`. Figures are measured unless marked (reasoned). The prototype is in [bench/limit](../bench/limit), where `run.py` runs it.
Its rule of committing on five marks is not safe beside questions to the tail, so Picket took [another](commit-and-aside.md).

## In short

- **The peak needs 1.7 µs of CPU an operation, not 3.2.** That is 580,000 per CPU second, within both latency limits. Picket takes 13.4, or 7.8 times as much.
- **Design and code share the gap about equally.** With Picket's design choices switched on, the same lean code takes 5.1 µs: 2.9 times the limit. The other 2.6 is Picket's code and features.
- **The choice that matters most is how a write commits.** If all five members mark a key dirty on the same beat, reads hardly ever find it dirty. The beat can then be 2 ms.
- **The 400 chains and the second sync may stay.** Together they cost 1.19.

## The prototype

It has 2,500 lines of Go. Five processes talk over TCP, and the unchanged `picket bench` drives them.

- One thread owns a node, and takes a turn every 2 ms (the *beat*). Every 4 ms (a *round*) it sends one packet to each peer, and a second thread syncs the log. Beats follow the time of day, so all nodes' fall together.
- A head packs a round's writes into one checksummed batch, and sends it to the four others. They log its bytes without decoding them.
- **A commit takes two steps.** Each member tells all the others what it has synced. Once all five have synced a batch, each marks its keys dirty, just after a turn's reads, and tells all. Whoever has all five marks commits, which is normally before the next turn's reads. A read that does find a dirty key waits.
- Keys lie in a pointer-free arena, are prefetched 32 requests at a time, and are changed in place. The lease is checked before each send of replies.
- The log is a ring, and the only home of large values. A cleaner rewrites one old byte for each byte of garbage, even while there is room, so short runs pay the steady cost. Receipts go to a file of their own.

As in W3, nothing commits until every member has synced it and marked its keys. No safety rests on the beats. Flags bring back Picket's chain, marks and questions.

**Checks.** Every ledger was correct. In runs of up to 60 s that lapped the log, a replay of one node's log matched all five nodes' digests. Reads of one busy counter were never stale, even with one node hearing its peers 7 ms late. Without the dirty check, the same test found over 3,000 stale reads.

## The limit for each load

The two took turns on a virtual machine of 32 AMD EPYC cores that ran nothing else, with real syncs to one disk. Runs lasted 8 s for the first three rows, and 3 or 4 s for the rest. Latencies are in ms.

| Load | Prototype, µs | Picket, µs | Times | Prototype's read p99; write p99 | Picket's |
|---|---|---|--:|---|---|
| Peak, 300,000 players, small saves | **1.99, 1.72, 1.71** | 13.0, 13.4, 14.2 | 7.8 | 3.8, 3.4, 3.4; 17, 16, 16 | 4.0, 4.1, 5.3; 22, 18, 60 |
| The same, with Picket's choices (`PICKETS`) | 5.15, 4.79, 5.06 | | 2.6 | 3.5, 3.1, 3.3; 21, 20, 21 | |
| Peak, real saves | **2.58, 2.53, 2.44** | 14.7, 17.5, 18.1 | 6.9 | 3.8, 3.6, 3.5; 80, 18, 18 | 4.3, 8.5, 14; 15, 28, 997 |
| Two reads to a write, 150,000 a second | **5.66, 5.92, 5.42** | 44.2, 47.0, 51.2 | 8.3 | 2.9, 2.9, 2.8; 15, 16, 15 | 3.7, 4.1, 4.7; 17, 18, 20 |
| Reads alone, saturated | **0.56, 0.56, 0.50** | 2.68, 2.43, 2.51 | 4.5 | 6.3, 5.8, 4.4 | 15, 12, 12 |
| 1,000 connections, 100,000 a second | **18.1, 16.7, 15.3** | 44.7, 42.7, 41.1 | 2.6 | 5.2, 5.0, 4.4; 18, 17, 16 | 5.5, 3.9, 3.9; 22, 17, 17 |
| A lone write | **941, 892, 951** | 3,373, 2,816 | 3.3 | Median 0.67, 0.62, 0.64 | Median 2.13, 1.76 |

Picket's third lone write ran out of time. The host was busier during Picket's runs, which flatters the ratios a little. The prototype's median read at the peak is 1.9 ms, against Picket's 1.4. With 1,000 connections its read p99 is at the limit.

## Where the time goes

These are profiles of the peak with 50,000 players, on twelve busy cores. Picket was crowded there, and so made larger batches than usual.

| µs for each operation | Prototype | Picket |
|---|--:|--:|
| Clients' packets | 0.68 | 0.69 |
| Parsing, fetching and answering reads | 0.60 | 3.44 |
| Queued calls and lanes | 0 | 0.87 |
| Running writes at the head | 0.09 | 0.50 |
| Replication's logic, and marking keys | 0.13 | 1.98 |
| Applying | 0.13 | 0.98 |
| Peers' packets | 0.16 | 1.08 |
| The log's writes and syncs | 0.30 | 0.39 |
| The cleaner; or tables and the feed | 0.02 | 0.61 |
| Sleeping, polling, scheduling, the rest | 0.20 | 1.17 |
| **In all** | **2.3** | **11.7** |

The kernel is 53% of the prototype, and 83% with 1,000 connections. With real saves, reading large values is 10%.

## What each choice gains

### Streams, threads, syncs and memory

A *pair* is two clusters at once on the same twelve cores, with 30,000 players each. Cells are the CPU with the change, over that without. The prototype against itself gave 1.00, 1.00 and 1.01. Crowded cores understate the price of short beats.

| Change | At the peak | Two reads to a write |
|---|---|---|
| (a) 400 streams in place of 5 | 1.16, 1.14, 1.13 | 1.29, 1.27, 1.26 |
| (b) One owner, whose calls and sleeps go through Go's scheduler | 1.24, 1.22, 1.26 | |
| (b) Three workers, with locks | 1.25, 1.16, 1.24 | |
| (b) Both | 1.26, 1.26, 1.20 | |
| (d) Two syncs in a row | 1.04, 1.06, 1.03, 1.01 | 1.09, 1.10, 1.10 |
| 400 streams and two syncs | 1.19, 1.18, 1.19 | |
| Those, and Go's scheduler (`KEPT`) | 1.42, 1.41, 1.37, 1.42, 1.33 | |
| Entries go down the chain, at equal rounds | 1.00, 1.02, 0.99 | |
| (f) Only the head applies, and serves all reads | 0.93, 0.92, 0.91 | 0.83, 0.83, 0.85 |
| No prefetching | 1.25, 1.28, 1.28 | |
| No huge pages | 1.13, 1.08, 1.09 | |
| The log through the page cache | 1.02, 1.05, 1.04 | |
| No cleaner | 1.00, 0.98, 0.99 | |

The workers are a mild pool, which shares out connections once a beat. Row (f) is an upper bound, since the other members then keep no usable checkpoint.

A lone write, on the busy machine, took a median of 1.0 ms. It took 1.1 with the sync on another thread, 1.3 down the chain, and 1.7 with two syncs.

### (c) Beats and rounds, and (e) dirty reads

These ran in turn on a quiet machine, at the peak with 30,000 players, for 3 s each.

| Beat / round, ms | µs | Read p99 | Write p99 |
|---|---|---|---|
| None: every event at once | 6.37, 6.74, 6.95 | 3.6, 3.8, 4.5 | 6, 6, 6 |
| 0.5 / 4 | 2.85, 2.94, 2.83 | 2.7, 2.7, 2.6 | 18, 18, 17 |
| 1 / 4 | 2.43, 2.39, 2.44 | 3.3, 3.3, 3.2 | 17, 16, 16 |
| **2 / 4** | **2.18, 2.00, 1.93** | 10, 4.1, 3.8 | 28, 18, 18 |
| 2 / 6 | 1.74, 1.81, 1.66 | 3.6, 3.7, 3.6 | 22, 22, 22 |
| 3 / 6 | 1.68, 1.73, 1.69 | 4.7, 4.9, 4.6 | 23, 23, 23 |
| 4 / 4 | 1.80, 1.80, 1.73 | 5.6, 5.6, 5.6 | 22, 22, 22 |
| 1 / 3, with entries down the chain | 2.42, 2.38, 2.27 | 2.9, 3.0, 3.0 | 21, 21, 21 |
| 2 / 4, links of 0.5 ms, clocks up to 0.8 ms apart | 1.95, 2.04, 1.72 | 4.1, 4.2, 3.6 | 18, 18, 17 |
| 2 / 4, `KEPT` | 3.03, 3.26, 2.43 | 4.1, 4.2, 3.3 | 19, 20, 18 |

| Dirty reads | µs | Read p99 | The same, if one disk stalls for 30 ms in one sync of 50 |
|---|---|---|---|
| **Wait; two steps, all to all** | 2.18, 2.00, 1.93 | 10, 4.1, 3.8 | 4.0, 3.8, 3.3 |
| Wait; one step, all to all | As above, in pairs | | **34, 33, 33** |
| Ask the tail; Picket's marks and timing (`CHAIN`) | 3.54, 3.60, 2.97 | 3.6, 3.6, 3.0 | 3.4, 3.4, 3.0 |
| Wait; Picket's marks, on every beat | 2.70, 2.86, 2.12 | **11, 11, 11** | 38, 43, 39 (busy machine) |

With two steps, a node stops for a dirty key about 25 times a second, and sends 1,000 packets to peers. With questions, both are about 7,000.

## What failed

- **Waiting in place of asking,** by itself. One dirty read holds up its whole pipeline, for five hops or for the slowest disk.
- **Asking, with a beat of 1 ms.** A question takes two more beats, and the read p99 was 4.6 to 12 ms on the busy machine.
- **Links slower than a beat.** At 2.5 ms each way the read p99 was 11 to 21 ms, and 18 to 21 with questions. Regions still need R2.
- **Writing a save only to the log** saved few bytes in these short runs: 300 MB/s against 320 to 330. The cleaner's copies are half of that. Over 60 s the kernel counted 594 for the same logged bytes, which is not explained.
- **Peeking at requests,** to spare an ACK: 1.00 in pairs.
- **A stream for each ordered list of members** does not give five. Picket's 400 chains on five nodes have 116 orders.

Three pairs gave no result, probably because loading outlasted their common start, as did most of a first series that was begun again. Few runs on the busy machine kept the limits.

## What it leaves out

| Left out | Would add at the peak, µs (reasoned) |
|---|---|
| Data larger than memory, a day of receipts (it keeps 45 s), and the feed | 0.6, as in Picket today |
| Checksums of records in memory | 0.1 |
| Users, fair shares, metrics, expiry, other commands, long fields, deletes, a growing index | 0.2 to 0.4 |
| Views, managers, and the garbage collector | 0.1 |
| Disk readers: a large value that is not in the page cache blocks the owner | Little CPU |
| **In all** | **1.0 to 1.2** |

There is no failover, and no governor for a few callers who each wait. The two-step commit has not been simulated under changes of view. In a cell of 15 nodes, a round is 14 packets and not 4, which would add about 0.3 µs (reasoned).

## Recommendation

Twice the limit is 3.4 µs. **Tuning cannot get there:** Picket's design takes 5.1 even with this code. Change these, in this order:

1. **Commit in two steps, all to all, on common beats** of 2 ms, with rounds of 4. Keep the chain's order for views and repair, and keep questions for regions. Prove the new rule in the simulator first.
2. **Give a node one owner thread,** with no locks, that sleeps outside Go's scheduler. Leave slow and rare work to other goroutines. At the peak the prototype's whole node takes under a quarter of a core.
3. **Write the steady state as a short path of its own.** Reads go from the input's bytes to the output with no request object. Entries stay bytes, marks are fixed records over one flat array, and applying works in place. Today's general code handles the exceptions. Reads, calls, writes, replication and applying take 7.8 µs in Picket, against 0.95.
4. **Keep** the 400 chains, the second sync, the tables, and applying on every member.

That comes to 1.7 × 1.19 + 1.1, or **about 3.1 µs** (reasoned). Leaving sleeps to Go's scheduler makes it 3.5, and keeping today's marks and questions about 4.7. If heavy writes matter, merge the chains that share a head and members into one stream next, which gains 1.27 there.
