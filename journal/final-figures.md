# The release's figures

**At the peak an operation takes 9.8 µs. That is 1.4 times the work for each CPU second of `e1856781`, where the aim was 4, and 5.8 times the CPU of [the yardstick](limit.md), where the aim was 2.**
Against a Valkey whose set-up was searched for, Picket does 0.8 to 2.2 times the work, where [we had said 1.7 to 2](new-core.md#after-the-second-pass-measured).

The two builds took turns, three times each, on a virtual machine of 32 cores (AMD EPYC) with one disk and nothing else. No run is left out, and every ledger of Picket's was correct.
[The manual](../docs/run/speed.md) has the commands. Latencies are in ms. "Stolen" is the seconds that the host withheld from all cores together, loading and checking included.

## The last table (measured)

The new build is 3e26f789. The runs of real saves and of the last four loads are shorter than [before](new-core.md), to save time. No attempt failed.

| Load | | µs an operation | Read p99 | Write median | Write p99 | Stolen |
|---|---|---|---|---|---|---|
| The peak, 300,000 players, 20 s | Old | 13.9, 14.2, 13.9 | 4.3, 4.6, 5.8 | 12.1, 12.9, 14.3 | 17, 137, 174 | 44, 4, 34 |
| | New | **9.8, 9.4, 10.1** | 4.4, 3.8, 3.9 | 11.5, 10.2, 9.8 | 147, 106, 16 | 2, 1, 28 |
| The same, 6 s | Yardstick | 1.67, 1.70, 1.79 | 3.4, 3.4, 3.5 | 13.0, 13.0, 13.1 | 15, 16, 16 | 0 |
| Real saves, 20 s after 30 | Old | 15.0, 16.8, 17.4 | 4.4, 5.8, 6.5 | 10.9, 14.2, 17.0 | 17, 164, 85 | 8, 12, 63 |
| | New | **11.8, 10.9, 12.4** | 5.2, 3.9, 5.3 | 10.4, 9.8, 11.5 | 89, 22, 109 | 22, 1, 1 |
| Two reads to a write, 4 s | Old | 46.1, 43.9, 47.6 | 3.8, 3.5, 4.1 | 12.5, 12.9, 13.8 | 17, 17, 18 | 1, 0, 8 in these four |
| | New | **38.5, 34.5, 34.6** | 3.9, 3.2, 3.2 | 9.7, 9.6, 9.6 | 15, 14, 13 | 1, 0, 0 |
| Reads alone, saturated | Old | 2.49, 2.29, 2.62 | 11, 11, 12 | | | |
| | New | **1.46, 1.39, 1.43** | 7.3, 6.4, 6.6 | | | |
| 1,000 connections | Old | 41.6, 38.9, 46.5 | 3.8, 3.7, 4.4 | 12.6, 12.5, 12.9 | 17, 17, 17 | |
| | New | **36.9, 34.0, 35.9** | 4.0, 3.6, 3.8 | 8.4, 8.3, 8.4 | 12, 12, 12 | |
| A lone write | Old | 2,492, 2,519, 2,847 | | 1.58, 1.57, 1.80 | 3.0, 2.6, 3.0 | |
| | New | **2,442, 2,379, 2,526** | | 1.48, 1.41, 1.47 | 2.6, 2.3, 2.6 | |

Each build kept both limits in two of its six runs at the peak. In 38 of the new build's 42 seconds with late writes, a bare sync took over 10 ms, and at most 136. The old build had 49 of 55, and 233.
That does not clear the nodes, whose own writes may stall the disk: the yardstick writes 46 MB/s and met no stall in its shorter runs, where Picket writes 150 to 200.
With real saves the disk took 6.0, 5.2 and 7.2 GB, against 7.8, 7.4 and 7.6.

Two reads to a write cost about 5% more than the 32.8 µs of the second pass, which is what [a round's helper](read-tail.md) is known to cost. Its read p99 fell from 4.2 to 3.2 ms.

## What stands between us and the limit

This is one node's profile over 10 s of each of the first two runs above, scaled to their 9.6 µs. Stacks were sorted by patterns of names, so the rows match [the earlier table's](new-core.md#what-stands-in-the-way) only roughly.

| | Share | µs an operation | The first pass | The yardstick |
|---|--:|--:|--:|--:|
| Peers' frames: receiving, the chains' logic, and fetching their memory | 14% | 1.3 | 1.7 | 0.13, and 0.16 for all packets |
| Sending to peers | 6% | 0.6 | 0.6 | |
| Applying | 4% | 0.4 | 0.7 | 0.13 |
| Parsing, fetching and answering reads | 13% | 1.3 | 1.8 | 0.60 |
| Clients' packets | 12% | 1.2 | 1.4 | 0.68 |
| Writes, from parsing to running at the head | 17% | 1.6 | 1.5 | 0.09 |
| Write-backs, flushes, compactions and the feed | 15% | 1.5 | 1.2 | 0.02 |
| The log | 6% | 0.5 | 0.6 | 0.30 |
| Go's scheduler and collector, polling and the rest | 13% | 1.3 | 1.4 | 0.20 |

System calls are 29% of it, and waiting on prefetches 6%. No other function of ours has 2%, so there is no hot spot left to mend.

- **Writes are 4% of the operations and 61% of the CPU:** 5.9 µs, against the yardstick's 0.8. Each is still an event of its own chain in five processes, and then a change to five sets of tables, which the yardstick does not keep.
  What could remove that (reasoned) is a log whose unit is a node's round, which is a new protocol.
- **Free writes would not be enough.** The other rows are 3.7 µs, or over twice the yardstick's whole. They need its longer beat, which keeps the reads' p99 only once the loop is short.
- **The writes' limit is lost at the disk,** as the bare syncs show. Here five nodes share one.

## Valkey's best set-up (measured)

Valkey 9.1.0 had one run of each set-up, and then three of the two that did best at each rate. Each cell is thousands per CPU second, and the p99s of reads and writes. At most 6 s were stolen from any run.

| Shards | 100,000 a second | 300,000 a second |
|--:|---|---|
| 1 | 74.7; 10.5, 51 | |
| 2 | 45.1; 2.2, 41 | It delivered only 268,000: 95.5; 1,948, 92 |
| 3 | 34.7; 2.4, 46 | 74.6; 43, 77 |
| 4 | 29.9; 2.6, 47 | 60.6; 38, 59 |
| 5 | 26.4; 2.5, 53 | 51.8; 18, 41 |
| 6 | | 48.4; 17, 34 |
| 8 | 21.3; 2.9, 47 | 44.5; 8.1, 21 |
| 12 | | 40.2; 8.9, 28 |

| Rate | | Thousands per CPU second | Read p99 | Write p99 |
|---|---|---|---|---|
| 100,000 | Picket | 55.0, 58.0, 65.6 | 2.5, 2.5, 2.2 | 12, 14, 12 |
| | Valkey, 2 shards | 43.3, 42.7, 41.9 | 2.5, 3.1, 2.8 | 45, 45, 44 |
| | 1 shard | 72.5, 72.9, 74.9 | 6.5, 13.8, 3.4 | 52, 55, 47 |
| 300,000 | Picket | 100.8, 101.3, 108.9 | 3.0, 2.9, 3.1 | 14, 14, 13 |
| | Valkey, 8 shards | 45.5, 45.0, 47.1 | 7.7, 8.4, 7.0 | 20, 23, 19 |
| | 3 shards | 73.8, 72.4, 74.5 | 17, 25, 25 | 48, 71, 62 |
| 5,000 | etcd | 0.76, 0.75, 0.81 | 6.1, 5.6, 5.2 | 5.5, 4.8, 4.2 |

**Our earlier guesses of three and five shards flattered Picket.** Fewer shards cost Valkey less, presumably since each sync and `WAIT` then serves more writes. With one, it beats Picket's CPU. No set-up kept both limits, and Picket kept them in all six runs.

**I/O threads gave no figure.** All five such runs ended with a garbled or wrong reply: 1 shard with 3 threads and 2 with 2 at the lower rate, and 2 with 3, 3 with 2 and 5 with 2 at the higher.
I did not find whether the fault is Valkey's or our generator's. No run with one thread had it.

## Hard cases (measured)

These, and Picket's rows above, are of f7d54f58, whose product code is that of 3e26f789.

| | Old | New |
|---|---|---|
| The hot key: % of the clean reads | 88, 88, 86 | 91, 90, 89 |
| Millions of reads a second | 5.0, 5.1, 5.3 | 6.5, 6.0, 6.7 |
| A kill: the worst write | 1,071, 1,050, 1,066 | 122, 147, 116 |
| The run's p99 for reads; writes | 23, 21, 22; 901, 888, 906 | 4.6, 6.0, 4.5; 32, 45, 29 |
| Attempts that got `UNAVAILABLE` | 22,582; 9,562; 26,699 | None |
| Attempts that lost or found no connection | 7,328; 6,459; 4,359 | 4,349; 5,643; 4,989 |
| Cold logins: active players' read p99 | 56, 39, 26 | 6.7, 54, 30 |
| Their write p99 | 63, 56, 27 | 32, 123, 39 |
| The logins' read p99 | 1,046, 269, 139 | 20, 424, 207 |
| Thousands per CPU second | 34, 36, 37 | 57, 46, 51 |
| Stolen in all of these | 33, 7, 2 | 2, 6, 1 |

Neither build had three seconds in a row within the limits in the 5 s after the killed node came back. Cold logins cost less CPU, but their latencies vary too much to show a gain.
The old build's first run of them reached my time limit after it had printed its results.

## Other requests (measured)

These are of d2fa089a, before the last mends. They are the nodes' µs for each, by `WRITES=30000 bench/writes` and `KEYS=100000 bench/features`. Under 3 s were stolen from each run, but for 9 from the new build's last.

| | Old | New |
|---|---|---|
| `SET` | 197, 197, 192 | 108, 117, 109 |
| With a deadline | 285, 214, 206 | 106, 128, 122 |
| `MULTI` | 265, 267, 250 | 131, 144, 140 |
| A script | 244, 244, 223 | 115, 123, 127 |
| A purchase | 269, 281, 256 | 115, 147, 135 |
| A save | 705, 605, 558 | 390, 460, 593 |
| A transfer | 1,183, 1,295, 1,232 | 697, 907, 785 |
| A lone write | 2,850, 3,000, 2,617 | 2,800, 3,167, 2,933 |
| An imported key | 168, 131, 157 | 106, 99, 124 |
| A changed score | 229, 212, 208 | 224, 219, 265 |
| A transfer in a deep pipeline | 621, 614, 557 | 608, 608, 619 |
| An expiry | 27, 31, 30 | 26, 25, 27 |
| A restored key | 114, 123, 118 | 120, 120, 129 |
| `ZSCORE`, the median of three | 21.6, 20.2, 17.4 | **22.6, 25.4, 24.8** |
| `ZREVRANK` | 32.0, 28.2, 27.0 | **34.2, 36.4, 40.2** |
| `ZREVRANGE` | 32.8, 28.4, 29.6 | **32.8, 32.0, 31.2** |

**Worse than the old build:** a leaderboard's reads, with no pipelining, take 8 to 29% more CPU. And a client that waits for each batch of 160 small writes gets 17 to 28% fewer a second:
18,000 `SET`s against 21,800, and 14,000 purchases against 16,900. I did not look for either cause.

## Not measured

`grow` was left out for lack of time. The hot key with `ROUND_TRIP=1ms` did not start, since the machine had no `nft`.
