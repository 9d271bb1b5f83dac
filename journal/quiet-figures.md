# Every run behind the page of figures

[docs/run/speed.md](../docs/run/speed.md) needed one set of figures from the finished build, since each change had been timed by itself, and often on crowded cores. This entry has every run in its order. None was discarded.

Each section had a fresh virtual machine of 32 AMD EPYC cores and one disk, which ran nothing else. **Its host was shared, and often busy.** "Wait" is how long the cores waited for the host, beside the CPU time that they got.
Where two builds ran, they took turns, the old one first, under the new one's generator. Latencies are in ms. All is measured, unless it says otherwise.

## Cells

### A load that did not fit

    TMPDIR=/dev/shm PACKETS=1 LOADING=8s WARMUP=2s FOR=7s KINDS="cell any cell/10ms any/10ms" bench/cells 5 100

This is `699cc7b6`, at the script's 4,000 operations a second for each node. The data was in memory, since 100 nodes that sync to one disk would wait for it, and so batch more. Waits: 763 s beside 1,487; 643 beside 1,294; 710 beside 1,241.

| Clients | µs an operation, 5 nodes | 100 nodes | Packets, 5 | 100 | Read p99, 100 nodes | Write p99 | Thousands a second |
|---|---|---|---|---|---|---|---|
| `cell` | 110, 104, 109 | 28, 29, 27 | 2.55, 2.38, 2.55 | 0.81, 0.97, 0.88 | 318, 171, 260 | 614, 341, 475 | 401, 401, 401 |
| `any` | 110, 105, 97 | 28, 28, 27 | 2.55, 2.32, 1.51 | 0.90, 1.47, 1.41 | 3,045, 282, 282 | 6,951, 761, 611 | 343, 402, 399 |
| `cell/10ms` | 72, 70, 77 | 44, 53, 41 | 1.07, 1.07, 0.96 | 0.87, 1.02, 0.86 | 54, 21, 52 | 112, 37, 109 | 400, 400, 400 |
| `any/10ms` | 70, 70, 77 | 34, 25, 34 | 1.07, 1.04, 1.01 | 1.31, 0.99, 1.39 | 1,055, 2,014, 127 | 1,793, 5,648, 274 | 379, 411, 402 |

**These ratios mean nothing.** Each of five nodes takes 0.43 cores, so 100 would need 43. They queued instead, and made large batches. I should have worked that out from five nodes before starting 100.

It does show an overloaded machine. Clients that kept to a cell met no error in six spells. The others met errors in four of six. Every ledger was correct.

| Failed attempts | UNREACHABLE | TIMEOUT | UNAVAILABLE | INDOUBT | DROPPED |
|---|--:|--:|--:|--:|--:|
| `any`, first run | 560,088 | 116,382 | 19,096 | 12,080 | 8,380 |
| `any/10ms`, first run | 2,792 | 363 | 2 | 159 | |
| `any`, second run | | | | 4 | |
| `any/10ms`, second run | 215,354 | 34,784 | 3,189 | 4,485 | |

### A load that fits

    TMPDIR=/dev/shm PACKETS=1 NODE_RATE=400 LOADING=6s WARMUP=1s FOR=5s KINDS="cell any cell/100ms any/100ms" bench/cells 5 100

This is `dec85040`. The 100 nodes made 8 cells, and took 5 to 12 cores. A tick of 100 ms gives each client batches of 40. There was no error, and every ledger was correct. Waits: 138 s beside 1,008; 133 beside 747; 120 beside 786.

| Clients | µs an operation, 5 nodes | 100 nodes | Times | Aim | Packets, 5 | 100 |
|---|---|---|---|--:|---|---|
| `cell` | 305, 298, 260 | 305, 284, 300 | 1.00, 0.95, 1.15 | 1.25 | 3.28, 3.28, 3.31 | 3.51, 3.61, 3.68 |
| `any` | 371, 240, 286 | 307, 280, 277 | 0.83, 1.17, 0.97 | 2 | 3.30, 3.37, 3.35 | 4.53, 4.47, 4.42 |
| `cell/100ms` | 144, 110, 114 | 161, 133, 198 | 1.12, 1.21, **1.75** | 1.25 | 1.44, 1.48, 1.44 | 2.02, 2.03, 2.00 |
| `any/100ms` | 145, 125, 120 | 227, 191, 249 | 1.57, 1.53, **2.08** | 2 | 1.56, 1.53, 1.53 | 3.43, 3.42, 3.40 |

**The medians meet both aims, and the third run misses both with batches.** Its packets did not change, which points to the host (reasoned).
The first two rows are the weaker evidence: five nodes have no batches to lose at that load, and the 100 had read p99s of 3 to 50 ms against 0.5 to 2.5, so they still queued at times.

An idle node among 100 took 1.50, 1.47 and 1.16% of a core, and among five 1.00, 1.16 and 0.80. In the overloaded runs it was 1.78, 1.71 and 1.95, and 0.76, 0.76 and 1.00.

## Regions

`FOR=9s bench/regions speed`, with `f2ea99b2` as new and `f119db84` as old. Each cell has us / eu / asia. Every run carried 25,000 purchases a second and all the hot key's writes, with no error, stale read or view change.
The waits of the first two new runs include their growth, below.

| Run | Wait, CPU s | Purchases, median | p99 | Clean reads, median | p99 | Hot key's writes, median | Its reads, median | p99 |
|---|---|---|---|---|---|---|---|---|
| Old | 138, 293 | 417 / 477 / 477 | 437 / 517 / 539 | 0.6 / 0.6 / 0.6 | 4.3 / 4.5 / 4.0 | 401 / 461 / 240 | 77 / 0.3 / 217 | 82 / 1.2 / 222 |
| New | 1,061, 3,224 | 422 / 482 / 482 | 442 / 575 / 507 | 0.8 / 0.8 / 1.0 | 6.1 / 5.5 / **228** | 401 / 461 / 241 | 77 / 0.3 / 217 | 82 / 1.4 / 223 |
| Old | 35, 297 | 407 / 467 / 467 | 472 / 611 / 616 | 0.4 / 0.3 / 0.4 | 2.0 / 1.8 / 2.0 | 400 / 460 / 240 | 77 / 0.2 / 217 | 82 / 1.0 / 222 |
| New | 1,307, 3,047 | 404 / 465 / 465 | 549 / 614 / 638 | 0.3 / 0.3 / 0.3 | 1.2 / 1.2 / 1.1 | 400 / 460 / 239 | 77 / 0.2 / 217 | 82 / 0.9 / 222 |
| Old | 138, 292 | 413 / 473 / 472 | 440 / 496 / 494 | 0.5 / 0.5 / 0.5 | 3.5 / 3.3 / 3.3 | 401 / 460 / 240 | 77 / 0.3 / 217 | 83 / 1.6 / 223 |
| New | 454, 204 | 514 / 568 / 575 | 631 / 690 / 713 | 1.9 / 2.1 / 2.5 | 25 / 27 / **212** | 440 / 500 / 277 | 85 / 2.2 / 226 | 108 / 24 / 248 |

Purchases go to heads in every region, so their median includes a trip to the head. The hot key's head was in asia, and its tail in eu. Of the 10,000 reads a second offered in each region, at least 9,759 were answered each second.

## Growth

`PLAYERS=30000 WARMUP=3s bench/measure grow` on `f2ea99b2` followed the first two new runs above. Five nodes of two cores each gave 804,000 and 1,224,000 operations a second in the closed loop, with correct ledgers.
**At half of that, neither run had ended when my limit of 190 s stopped it.** The script prints its phases only at the end, so they gave no figures. There was no time for a third run, or for the old build.

## The main job

New is `f2ea99b2`, and old is `f1a3a4a`. Warm-ups were 3 s, and 1 s for `lone-write`. No request failed, no view changed, and every ledger was correct.
The new runs waited 21, 9 and 2 s beside about 1,100 of CPU. The old waited 224, 117 and 10 s beside about 1,400, so only their third run's latencies are a fair match.

| `NAME`, `PLAYERS`, `FOR` | Build | Thousands per CPU second | Ratio of medians | Read p99 | Write p50 | Write p99 |
|---|---|---|--:|---|---|---|
| `many-players`, 300,000, 10 s | New | 78.6, 75.6, 78.5 | 1.49 | 4.1, 4.7, 4.3 | 15, 15, 14 | 32, 43, 172 |
| | Old | 51.1, 52.6, 52.7 | | 19, 11, 5.3 | 21, 22, 10 | 81, 69, 37 |
| `real-saves`, 20,000, 8 s | New | 68.2, 69.9, 68.7 | 1.36 | 5.5, 5.9, 4.7 | 15, 16, 14 | 34, 112, 27 |
| | Old | 51.0, 50.5, 49.9 | | 9.2, 14, 7.5 | 25, 29, 16 | 51, 193, 76 |
| `write-heavy`, 30,000, 5 s, `RATE=150000` | New | 21.0, 21.5, 20.8 | 1.46 | 3.9, 3.6, 3.9 | 14, 13, 14 | 18, 17, 18 |
| | Old | 14.2, 14.5, 14.3 | | 8.0, 5.1, 5.1 | 16, 12, 11 | 33, 22, 21 |
| `lone-write`, 1,000, 2 s | New | 0.37, 0.37, 0.37 | 1.24 | | 1.70, 1.75, 1.67 | 2.8, 3.0, 2.7 |
| | Old | 0.28, 0.33, 0.30 | | | 1.98, 1.68, 1.76 | 4.4, 4.3, 4.2 |

**No run of either build kept the write limit at the peak.** This machine's disk stalled. The new build's writes were over the limit in 46 of 54 seconds, and in 42 of those a bare `fdatasync` beside the nodes took over 10 ms, and up to 196.
For the old build it was 49 of 54, and 42 of those.

## Other loads, and features

The same builds ran on another machine, whose disk was calm. The new runs waited 20, 20 and 4 s beside about 850 of CPU, and the old 121, 56 and 29 beside about 900, which flatters the ratios of rates a little.
No request failed, no view changed, and every ledger and wallet was correct. The commands are in [docs/run/speed.md](../docs/run/speed.md).

| | New | Old | Ratio of medians | Aim |
|---|---|---|--:|--:|
| `writes-alone`, thousands per CPU second | 12.5, 13.6, 14.6 | 6.7, 8.1, 8.8 | 1.68 | 2.5 |
| Thousands a second | 262, 284, 310 | 141, 176, 202 | 1.61 | 2.5 |
| `reads-alone`, thousands per CPU second | 414, 404, 507 | 240, 301, 286 | 1.45 | 3 |
| Millions a second | 5.1, 4.9, 6.5 | 2.3, 4.3, 4.2 | 1.24 | |
| `thousand-clients`, thousands per CPU second | 24.1, 24.6, 26.0 | 18.0, 17.6, 19.1 | 1.37 | 1.5 |
| Read p99 | 3.9, 4.8, 3.5 | 4.1, 13, 5.8 | | |
| Write p99 | 17, 19, 17 | 16, 39, 24 | | |
| `thousand-clients-one-node`, thousands a second | 468, 484, 552 | 69, 111, 109 | 4.45 | 3 |
| Thousands per CPU second | 46, 47, 53 | 26, 35, 35 | 1.35 | |
| Transfers, thousands a second | 41.1, 39.8, 43.6 | 26.5, 23.1, 27.1 | 1.55 | |
| µs of CPU for each | 571, 590, 546 | 904, 924, 825 | | |
| Valkey 9.1's script in the same runs, with one copy and no log, thousands a second | 130, 135, 130 | 86, 112, 82 | | |
| Restoring 191.5 MB of small keys, MB/s | 44, 44, 47 | 37, 37, 38 | 1.20 | |

## Idle players

**Three runs were lost, by my mistake.** I put all the measurements of idle players into one command, which outlasted its limit of 245 s each time, and a filter still held their output. They waited 42, 15 and 4 s beside about 3,100 of CPU.
Nothing is known of their results, their ledgers included.

Each then ran **once**, on `28fea718`, with no old build beside it. Every ledger was correct. The first three rows have `PLAYERS=100000 WARMUP=4s FOR=6s FLAGS=--read-from=near`, at the peak.

| | Wait, CPU s | Thousands a second | Per CPU second | Reads p50 / p99 | Writes | Errors |
|---|---|--:|--:|---|---|---|
| `mostly-idle`, `CACHE=32MiB` | 34, 954, with the next | 622 | 47.4 | 16 / **738** | 827 / **1,627** | None |
| `mostly-idle`, `CACHE=8GiB` | | 625 | 66.2 | 1.0 / 3.7 | 10 / 14 | None |
| `cold-logins`, `CACHE=32MiB` | 2, 668, with `logins-alone` | **509** | 39.2 | 721 / **2,820** | 2,476 / **4,477** | 18,919 BACKLOG, 77,915 DROPPED, 572 TIMEOUT |

**With a cache of a tenth of the data, the cluster fell behind the peak,** and neither the host nor the disk's syncs were to blame. The cause was not found.
[Earlier runs that kept up](speed-history.md#c567f870-against-f1a3a4a) had 1.7 times the cache for each player and twice the warm-up, so this does not show a regression, nor rule one out.

The logins of the third row had a p99 of 797 ms at 4,600 a second, and took 1.08 reads and 8.7 KB each. In `logins-alone` (`PLAYERS=80000 CACHE=24MiB WARMUP=1s FOR=5s`) they had 5.6 ms at 5,000, and took 282 µs, 0.61 reads and 5.1 KB. The tables had 2,326 bytes a player.

The restarts ran with `CACHE=16MiB RATE=300000 WARMUP=2s FOR=31s`, and waited 10 s beside 1,370. Both runs had millions of UNREACHABLE attempts, as is to be expected while every node is down.

| Players | One node: within the limits after | Later seconds outside them | All | Later seconds outside |
|--:|--:|--:|--:|--:|
| 12,000 | 6.2 s | 0 | 5.9 s | 2 |
| 120,000 | 7.2 s | 1 | 8.5 s | 0 |

`KEYS=200000 bench/features ranks` did not wait for the host. These are µs of CPU, in three rounds:

| | Picket | Valkey 9.1 |
|---|---|---|
| `ZSCORE` | 19.2, 17.6, 17.2 | 12.5, 12.5, 12.1 |
| `ZREVRANK` | 27.0, 29.8, 27.0 | 11.4, 11.3, 13.4 |
| The top ten | 26.0, 26.8, 25.4 | 11.5, 11.1, 11.0 |

## Growth and regions again

Each ran once, on `28fea718`. `PLAYERS=15000 WARMUP=3s bench/measure grow` waited 22 s beside 5,920. The closed loop gave 1,194,000 a second, so it was offered 597,000. **No request failed, and the ledger was correct. The aims of twice the usual p99, and of 100 ms, are missed.**
64 moves copied 356 MB, and held their slots' writes for 59 ms at the median, and 228 at most.

| Phase | Seconds | Read p99: median second, worst | Write p99 | Longest read, write |
|---|--:|---|---|---|
| As usual | 15 | 3.3, 8.2 | 16, 31 | 19, 40 |
| Adding nodes | 1 | 13, 18 | 35, 38 | 32, 55 |
| Splitting | 68 | 31, 377 | 54, 299 | 416, 350 |
| Doubled | 5 | 8.0, 16 | 27, 50 | 47, 71 |
| Merging | 42 | 37, 247 | 65, 223 | 330, 297 |
| Draining | 156 | 14, 262 | 33, 291 | 295, 311 |

Ten nodes at rest were already slower than five, so moves are not the whole cause.

`FOR=9s bench/regions speed` waited 1 s beside 308. Purchases had medians of 405 / 466 / 466 and p99s of 493 / 637 / 616, with no error. Clean reads had 0.3, and a p99 of 1.3 everywhere. The hot key's writes took 400 / 460 / 240, and its reads 77 / 0.2 / 217.
So the slow clean reads in asia have been seen only on a busy host. But the old build never had them there. A lease that lapses is my guess, and is untested.

## The final build

The final build is `ba273c8ed95c95f4231ed1a6b58d7551c67379d4`, and old is `f1a3a4ae713d62967358937cda0348efa46c8a6d`. The peak ran on `94a8ac457ebf8d1f542e246a3b8120a8c041487e`,
which lacks two fixes that it does not use, to blocking reads and to a learner's source across regions. The commands are in [docs/run/speed.md](../docs/run/speed.md).
Every ledger was correct, and every read of the hot key current. No attempt failed, except around the kill. Time ran out before idle players, the tables' size, transfers, scripts and blocking reads.

### The peak, on a calm disk

New waited 9, 2 and 3 s beside about 940 of CPU, and old 39, 4 and 10 beside 1,200. Before each, `FOR=3s bench/bare-disk` gave a write p99 of 4.1 to 4.4, but 8.5 before old's first.
The slowest bare `fdatasync` beside the nodes was 7 ms for new, and 12 for old.

| | Build | Thousands per CPU second | Ratio | Read p99 | Write p99 | MB written |
|---|---|---|--:|---|---|---|
| `many-players` | New | 76.6, 77.1, 79.9 | 1.49 | 4.0, 3.6, 3.8 | 17, 16, 17 | 1,582, 2,029, 1,386 |
| | Old | 50.0, 54.0, 51.8 | | 5.2, 4.5, 4.7 | 17, 15, 19 | 3,191, 2,428, 2,726 |
| `real-saves` | New | 68.7, 69.8, 63.6 | 1.42 | 4.6, 4.3, 4.8 | 15, 15, 17 | 2,541, 2,590, 2,604 |
| | Old | 48.1, 50.6, 48.3 | | 6.5, 4.9, 5.9 | 21, 15, 18 | 2,699, 2,629, 2,624 |

New kept the limits in six runs of six, and old in three. With real saves it writes 99% of old's bytes, where the aim was half. Runs this short say little of sweeps.

### Two reads to a write, a hot key and a kill

No turn waited over 4 s beside about 850.

| | New | Old | Ratio |
|---|---|---|--:|
| Two reads to a write: the highest rate within the limits, thousands | 211, 221, 240 | 139, 127, 164 | 1.59 |
| Thousands per CPU second there | 24.7, 24.8, 26.9 | 14.8, 14.5, 17.5 | 1.68 |
| A hot key, % of the clean rate | 88, 87, 87 | | |
| With 1 ms | 75, 74, 73 | | |
| A kill: the worst write | 999, 1,055, 1,054 | | |
| The worst read | 41, 47, 43 | | |
| The read p99 in that second | 24, 29, 24 | | |
| Its worst second after the node's return | 13.5, 10.4, 15.5 | | |
| Attempts that failed: UNAVAILABLE, UNREACHABLE or DROPPED | 24,546, 23,001, 18,522 | | |
| Within the limits again, from the node's start | Not in the 8 s left, twice; then in 6 s | | |

Every chain has the killed node, so this does not show whether other chains keep the limits.
In these turns Valkey did not start, since I gave it a relative path. Picket's searches before it found 700,000, 900,000 and 828,000 a second. Four steps above those rates had write p99s of 84 to 250; I did not find why.

### Beside Valkey, etcd and the baseline

This was another machine. The turns with the searches, the load of 35,000 and new's `few-players` waited 13, 25 and 17 s beside about 1,100. The others waited 65, 4 and 1 beside 800.

| Thousands | Picket | The other | Ratio |
|---|---|---|--:|
| The highest rate, beside etcd | 671, 700, 567 | 3.09, 3.95, 3.29 | 204 |
| Per CPU second there | 53.5, 55.1, 65.7 | 0.58, 0.67, 0.60 | 92 |
| Per CPU second at 35,000, beside Valkey | 13.2, 14.1, 13.8 | 13.4, 13.3, 13.6 | 1.02 |
| At 100,000 | 34.5, 33.8, 34.2 | 33.5, 35.1, 33.5 | 1.02 |
| At 300,000 | 62.2, 62.0, 59.7 | 51.9, 51.9, 51.6 | 1.19 |
| At 50,000, beside `b73c6775109256983b1c75de500d9aa30ca88036` | 18.8, 18.5, 19.2 | 6.6, 6.8, 6.8 | 2.79 |
| Keys imported a second, beside Valkey's SETs | 69, 82, 84 | 282, 391, 454 | 0.21 |
| Keys expired a second | 164, 167, 163 | 221, 204, 237 | 0.74 |

The baseline's read p99s were 7.1, 5.8 and 4.3, against 1.7, 1.5 and 1.4. Its write p99s were 12, 7 and 7, against 16.

**The search does not give Valkey's capacity.** With 16 shards its write p99 stayed at 45 to 62 from 100,000 a second down to 26,000, yet with 3 shards, 64 lanes and small saves it kept the limits at 35,000.
A wait that ignores the load points to a timer or to the set-up (reasoned). At 100,000, Picket's lead of [1.1 to 1.2 on an earlier build](speed-history.md#beside-valkey) is gone.
That run had 20,000 players and another machine, so this neither shows a regression nor rules one out.
