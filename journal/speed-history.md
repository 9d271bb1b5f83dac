# What rebuilding the store and the request path gained

**The rebuild carried the peak where the build before it collapsed, and paid for that in latency at moderate loads.** These runs are older than
[the pacer](pacer.md) and [fair shares](fair-shares.md), which answer some of the misses below. [docs/run/speed.md](../docs/run/speed.md) has the set-up, and the present figures.

The build is `f0afd1c` unless another is named.
"Old" is `b028ebb`, from before the store and the request path were rebuilt. Old and new ran in turn on one machine, three times each, and every run is listed in its order.
The host was shared: the first old run waited for it for 9% of its CPU time, and no other of those runs for as much as 1%.

## The peak: 600,000 reads and 25,000 writes a second

`real-saves` has 100,000 players with saves of full size, and a hot set that moves.

| `real-saves`, `FOR=30s` | Delivered a second | Per CPU second | Reads p50 / p99 / p99.9, ms | Writes, ms | View changes | Limits |
|---|--:|--:|---|---|--:|---|
| New | 625,000 | 46,800 | 1.4 / 4.7 / 7.3 | 8.3 / 13 / 16 | 0 | within |
| | 625,000 | 48,200 | 1.3 / 3.8 / 5.6 | 7.9 / 11 / 13 | 0 | within |
| | 625,000 | 49,400 | 1.3 / 3.7 / 5.7 | 7.8 / 11 / 15 | 0 | within |
| Old | 55,000 | 2,400 | p99 of 18 s | p99 of 40 s | 304 | outside |
| | 66,000 | 2,600 | 18 s | 35 s | 238 | outside |
| | 195,000 | 7,600 | 12 s | 31 s | 438 | outside |

The old build collapsed, so the ratio between the two means little. On another machine it delivered 499,000 a second, at 19,600 per CPU second and with reads 6 s behind.

**Five minutes of it miss both limits, in three runs of three** (`7b91e72`, on another machine of the same kind, and not in turn with the old build).

| `real-saves`, `FOR=5m` | Delivered a second | Per CPU second | Reads p50 / p99 / p99.9, ms | Writes, ms | Attempts refused or in doubt | View changes | Largest node |
|---|--:|--:|---|---|--:|--:|--:|
| New | 625,000 | 43,300 | 1.6 / **9.4** / 78 | 9.1 / **167** / 681 | 48,000 | 0 | 1.51 GB |
| | 625,000 | 43,700 | 1.4 / **8.1** / 214 | 8.4 / **1,358** / 3,697 | 524,000 | 0 | **1.58 GB** |
| | 625,000 | 43,800 | 1.4 / **6.2** / 121 | 8.6 / **470** / 1,351 | 215,000 | **351** | **1.61 GB** |

The medians hold, but writes stall for up to 5 s, views changed in one run with no fault, and a node can exceed its cache and 1 GB, or 1.54 GB.
The cause has not been profiled. The nodes wrote 400 MB/s to their one disk, so the first suspect is five nodes [sweeping their blob files](../docs/design/storage.md#garbage-in-blob-files) at once (reasoned).
The second run's summary was cut short before the ledger's verdict, so that verdict is unknown.

`many-players` has two million players with small saves. It has had one long run, of `070eb6e`, and none in turn with the old build.
On that other machine the old build delivered 493,000 a second, at 19,000 per CPU second and with reads 8 s behind.

| `many-players`, `FOR=5m` | Delivered a second | Per CPU second | Reads p50 / p99, ms | Writes, ms | Largest node | Limits |
|---|--:|--:|---|---|--:|---|
| New | 625,000 | 43,800 | 1.7 / **8.5** | 11 / **30** | 7.9 GB | outside |

The run begins while the nodes are still [compacting what was loaded](throttle.md#with-two-million-players). Loading took 300 s, and near its end a healthy node was kept out as slow.

## Many connections, little memory, light load

These have fewer players than their names' defaults, and are short. `shallow` had `PLAYERS=50000 FOR=6s`, and `starved` had `PLAYERS=200000 CACHE=51MiB RATE=200000 FOR=12s`.

| `NAME` | Build | Thousands per CPU second | Gain, at the median | Read p50, ms | Read p99 | Write p50 | Write p99 |
|---|---|---|--:|---|---|---|---|
| `shallow-35k` | New | 11.7, 10.7, 12.7 | 2.9 times | 1.1 to 1.2 | 3.1, 3.1, 2.8 | 9.4 to 10 | 14, 14, 14 |
| | Old | 3.8, 4.1, 4.1 | | 0.5 to 0.7 | 3.5, 2.8, 2.6 | 2.2 to 2.8 | 17, 21, 25 |
| `shallow-100k` | New | 17.5, 18.9, 20.0 | 2.0 | 0.9 to 1.0 | 3.9, 3.6, 3.3 | 9.2 to 9.3 | 13, 13, 13 |
| | Old | 10.4, 9.6, 9.6 | | 0.6 to 1.0 | 6.2, 3.6, 3.5 | 2.7 to 5.4 | 14, 6.8, 6.3 |
| `shallow-300k` | New | 30.9, 30.7, 30.8 | 1.2 | 1.1 to 1.3 | 6.2, 5.6, 4.5 | 9.4 to 11 | 21, 19, 16 |
| | Old | 27.9, 26.3, 26.0 | | 0.7 to 1.1 | 13, 6.5, 5.6 | 9.4 to 16 | 48, 23, 21 |
| `shallow-4000` | New | 20.0, 20.4, 20.1 | 1.5 | 1.9 | 4.9, 5.2, 5.0 | 10 | 14, 15, 14 |
| | Old | 13.2, 13.1, 13.3 | | 1.0 to 1.1 | 4.8, 4.7, 4.1 | 3.0 to 3.6 | 8.7, 9.2, 6.7 |
| `starved` | New | 11.1, 12.0, 12.0 | 1.3 | 1.7 to 1.9 | 14, 7.2, 8.4 | 9.4 to 9.9 | 20, 16, 17 |
| | Old | 7.7, 9.1, 9.2 | | 870 to 2,000 | 3,600, 2,800, 3,100 | 1,300 to 3,100 | 5,500, 3,700, 4,000 |
| `light` | New | 2.2, 2.3, 2.3 | **0.75** | 0.20 to 0.22 | 1.1, 0.9, 1.1 | 1.7 | 3.9, 3.8, 3.7 |
| | Old | 2.7, 3.0, 3.1 | | 0.20 to 0.23 | 1.2, 1.1, 1.0 | 1.6 to 1.8 | 3.8, 3.3, 3.3 |

**The saving in CPU is paid for in latency.** A busy node [polls its clients at intervals](event-loop.md) and [syncs in rounds](links.md), so at moderate loads the median read
takes up to twice as long as before, and the median write three to four times. With 4,000 connections the old build kept both limits in three runs of three, and the new in one.
At light load the five nodes and their managers use 0.9 cores where they used 0.7. A profile shows no one cause: the scheduler, the handling of lease messages and the way to a client each take a little more.

## Against the aims

Rows marked † were measured on other machines or on a busy one, as their journal entries say.

| Aim | Measured | |
|---|---|---|
| The peak for five minutes within the limits, at 45,000 operations per CPU second, in three runs of three | As above | **missed** by both |
| 65,000 per CPU second for `many-players` | 43,800 | **missed** |
| Twice the old build's work per CPU second with many connections | 1.2 to 2.9 times | met at the two lower rates only |
| And when starved | 1.3 times. A miss costs [45 to 70 µs](store.md#wrong-guesses) | **missed** |
| At light load, a read in 0.2 ms and a purchase in 1.5 ms | 0.20 to 0.22 ms, and 1.7 ms for all writes | **missed**, by the old build too |
| A replica's write in 30 µs; 15 as the aim | [24 to 27 µs](store.md#what-to-write-measured), where it was 60† | met; not the aim |
| Loading three times as fast | 100,000 players of full size in 26, 27 and 26 s, against 47, 33 and 33. When starved it is slower: 37 to 39 s against 28 to 33 | **missed** |
| At most 2 KB of memory for a player's small keys | 1,868 bytes (`memory`) | met |
| The 5 GB catch-up no slower | 31 s against 27 for one copy, and 99 s against 100 for four at once, in one `drill catch-up` of each† | not shown |
| Back within the limits 20 s after a restart of all | [45 s](scaling.md#faults-at-that-load), with 40 million players† | **missed** |
| Twice overloaded, 90% of the best rate | [66%](event-loop.md#shedding-load)† | **missed** |
| A hot key keeps 90% of its reads | [70 to 77%](hot-keys.md#one-mechanism-in-the-gate)† | **missed** |
| Five replicas read 4.5 times as fast as the tail, with a median within a tenth of its own | [2.9 times, and a median three times as long](links.md#all-replicas-against-the-tail-on-separate-machines-measured)† | **missed** |

## When fair shares were new

Against `622ca45`, in three alternating pairs on a busy host. `docs/run/speed.md` as of `677bd37` has every run.

- `cb44b34` did 4 to 9% less of the main job for each CPU second, and 14% less at light load. None of its six runs at the peak kept the limits. A profile put 2.7 points of 6 on the change feed.
- `drill hot-key` failed at full size on that build (seed 896305543), on its claim of 90% and no other. Readers kept 76 to 85% when healthy, 78 to 88% with slow disks, and 63 to 72% with slow links. The writes' p99 was 24, 54 and 41 ms.
- On `32a7082`, beside writes that miss the cache, ordinary reads had a p99 of 59 to 64 ms and purchases of 311 to 352. Under overload it was 11 to 17, and 81 to 124.
- In one run of `bench/expiry` on that build, beside 50,000 operations a second, a million keys were gone in about 20 s. The p99s were 2.7 and 23 ms, with no error.

## The slow seconds are mostly the disk's

`PLAYERS=50000 FOR=100s TIMELINE=1 bench/measure real-saves`, in three alternating pairs. A slow second is one whose writes had a p99 over 25 ms.

| | Read p99, ms | Write p99 | TRYAGAIN | Slow seconds | Of those, with a bare `fdatasync` over 10 ms | The slowest of them, ms | Written to the one disk |
|---|---|---|---|---|---|---|--:|
| `622ca45` | 29, 5.4, 6.0 | 257, 26, 170 | 42,514; 0; 34,449 | 13, 10, 9 | 12, 9, 8 | 158, 40, 96 | 380 MB/s |
| `f21856d` | 6.0, 5.2, 5.5 | 101, 30, 78 | 0 | 19, 18, 37 | 17, 16, 35 | 107, 41, 80 | 415 MB/s |

With small saves, the change feed adds about 45% to the bytes written: 2.1 GB against 1.46 in 20 s.

## Against the first builds

These are of `a5468ac` and `fc7c168`, which are a few commits before `677bd37`. [The baseline](baseline.md) cannot carry the peak.

| `NAME`, `PLAYERS`, `FOR` | Build | Thousands a second | Per CPU second | Read p99, ms | Write p99 |
|---|---|---|---|---|---|
| `small-saves`, 50,000, 15 s | New | 625 | 53.7, 53.2, 55.8 | 3.6, 3.4, 3.3 | 11, 10, 10 |
| | `b028ebb` | 691 (catching up), 625, 625 | 47.5, 46.6, 48.5 | 2,365, 6.5, 4.6 | 196, 19, 18 |
| `real-saves`, 50,000, 20 s | New | 625 | 45.9, 46.6, 48.6 | 7.5, 6.3, 3.7 | 257, 37, 12 |
| | `b028ebb` | 439, 126, 428 | 18.3, 4.9, 17.4 | 7,176, 16,589, 5,304 | 6,918, 22,774, 4,952 |
| `few-players`, 10,000, 15 s, `RATE=50000` | New | 50 | 15.5, 15.2, 15.5 | 1.7, 1.6, 1.5 | **12, 12, 12** |
| | `b73c677`, the baseline | 50 | 6.4, 6.9, 6.9 | 7.8, 7.1, 6.4 | 7.3, 6.6, 6.5 |

## Before the links joined the event loop

"New" is `677bd37`, or `43c44e1` where marked ‡ and for the hot key, the jobs and the last run of `greedy`. "Old" is `622ca45`. `docs/run/speed.md` as of `88b7957` has the settings.

| `NAME`, `PLAYERS`, `FOR` | Build | Thousands per CPU second | At the median | Read p99, ms | Write p99 | Runs within the limits |
|---|---|---|--:|---|---|--:|
| `many-players`, 2,000,000, 60 s | New | 47.6 | −1% | 4.9 | 38 | 0 |
| | Old | 47.9 | | 5.3 | 53 | 0 |
| `real-saves`, 50,000, 45 s | New | 47.0, 47.2, 48.4 | +1% | 4.99, 8.5, 8.1 | 15, 24, 22 | 1 |
| | Old | 45.4, 46.9, 47.2 | | 5.6, 5.7, 6.3 | 39, 15, 16 | 0 |
| `small-saves`, 50,000, 12 s | New | 53.7, 52.0, 53.2 | +3% | 3.5, 4.5, 3.7 | 11, 13, 11 | 3 |
| | Old | 51.4, 52.8, 51.7 | | 4.3, 3.5, 5.5 | 12, 10, 14 | 2 |
| `small-saves`, 20,000, 5 s, `ROUND_TRIP=1ms` | New ‡ | 51.2, 51.4, 51.8 | **−5%** | 9.4, 7.7, 7.1 | 22, 19, 19 | 0 |
| | Old | 54.0, 53.9, 53.4 | | 22, 22, 13 | 24, 24, 17 | 0 |
| `shallow`, 20,000, 5 s: `-35k` | New | 13.2, 12.2, 12.5 | +3% | 2.8, 3.0, 2.8 | 14, 14, 14 | 3 |
| | Old | 12.1, 12.3, 11.6 | | 3.1, 2.9, 3.3 | 14, 14, 14 | 3 |
| `-100k` | New | 19.2, 17.8, 18.3 | +9% | 3.5, 3.6, 3.7 | 13, 13, 14 | 3 |
| | Old | 16.8, 17.2, 16.5 | | 4.5, 3.7, 4.7 | 14, 13, 14 | 3 |
| `-300k` | New | 31.8, 32.3, 32.1 | 0% | 4.5, 7.8, 5.6 | 16, 24, 21 | 1 |
| | Old | 32.2, 31.3, 32.1 | | 5.9, 5.1, 6.4 | 20, 17, 22 | 0 |
| `-4000` | New | 21.0, 20.4, 20.6 | +2% | 4.9, 5.2, 5.2 | 14, 14, 15 | 1 |
| | Old | 18.9, 20.2, 20.1 | | 5.5, 4.97, 5.02 | 14, 14, 14 | 1 |
| `write-heavy`, 30,000, 7 s | New | 16.0, 16.3, 16.9 | +2% | 6.9, 6.9, 5.4 | 22, 25, 19 | 0 |
| | Old | 16.0, 16.0, 16.1 | | 7.5, 6.3, 8.4 | 22, 21, 26 | 0 |
| `light`, 1,000, 7 s | New | 2.36, 2.44, 2.69 | +5% | 1.1, 1.1, 1.2 | 3.6, 4.0, 4.8 | 3 |
| | Old | 2.34, 2.54, 2.26 | | 1.1, 1.0, 1.1 | 4.3, 3.3, 4.3 | 3 |

| Between nodes | Connections × reads in flight | Share of the clean rate, new | Old | The writes' p99 in ms, new | Old |
|---|---|---|---|---|---|
| Loopback | 4 × 128 | 85, 88, 89% | 62, 65, 62% | 14, 14, 14 | 5.0, 5.3, 5.2 |
| | 32 × 8 | 91, 87, 88% | 64, 64, 68% | 16, 15, 14 | 9.0, 6.4, 61 |
| `ROUND_TRIP=1ms` | 4 × 128 | 71, 71, 74% | 30, 32, 30% | 20, 20, 19 | 9.3, 9.9, 8.0 |
| | 32 × 8 | 70, 74, 70% | 35, 35, 34% | 21, 19, 20 | 11, 11, 9.8 |

| Beside | Errors, old | Read p99 in ms, new | Old | Purchase p99, new | Old | Greedy requests a second, new | Old |
|---|---|---|---|---|---|---|---|
| Nobody | 0, 0, † | 0.7, 0.8, 0.7, 0.7 | 0.9, 0.8, † | 10, 11, 11, 11 | 12, 11, † | | |
| Saves of 50 KB | 708, 400, 632 | 2.3, 2.0, 2.4, 2.1 | 27, 19, 39 | 38, 48, 40, 44 | 688, 922, 1,131 | 2,671, 2,633, 2,589, 2,840 | 2,784, 2,246, † |
| Writes that miss the cache | 0, 43, 8 | **28, 35, 32, 29** | 58, 38, 157 | **110, 121, 138, 110** | 631, 545, 516 | 70, 59, 57, 65 thousand | 73, 69, 73 |
| A flood of GETs | 88, 118, 90 | 3.7, 2.9, 3.6, 3.1 | 4.8, 5.1, 6.0 | 14, 14, 15, 14 | 18, 20, 24 | 2.8, 2.7, 3.3, 3.3 million | 3.7, 3.8, 4.2 |
| GETs of 1 MiB | 0 | 2.6, 3.7, 3.2, 2.8 | 6.6, 5.5, 6.4 | 13, 14, 14, 13 | 20, 20, 20 | 1,567, 1,473, 1,445, 1,485 | 607, 639, 620 |
| HGETALLs of 30,000 fields | 0 | 3.2, 2.0, 2.0, 1.9 | 2.1, 2.7, 2.3 | 17, 12, 13, 12 | 13, 13, 13 | 259, 345, 333, 365 | 342, 322, 324 |
| INCRs of one key | 0 | 1.5, 1.4, 1.4, 1.2 | 1.6, 1.9, 1.6 | 16, 17, 17, 18 | 15, 166, 133 | 49, 76, 72, 73 thousand | 89, 85, 108 |
| SMEMBERS of a million | 0 | 2.2, 1.3, 2.6, 1.1 | 1.1, 0.9, 1.1 | 13, 12, 14, 11 | 12, 12, 12 | 4, 5, 4, 5 | 2, 3, 2 |
| Stalled requests | 4, 0, 0 | 1.8, 1.3, 1.4, 1.0 | 1.4, 1.4, 1.4 | 16, 13, 14, 12 | 32, 33, 24 | | |

| | Best found, thousands a second | Served under overload | Ordinary clients' errors | Their read p99, ms | Purchase p99 |
|---|---|---|--:|---|---|
| New | 218, 225, 198 | 240, 234, 203 | 0 | 9.2, 9.3, 9.3 | **65, 73, 71** |
| Old | 81 | 78, and 6.2 million TRYAGAIN | 1,050 | 56 | 336 |

| Job, N, `PLAYERS` | Build | Thousands of turns a second | Ordinary read p99, ms | Write p99 | The job's errors |
|---|---|---|---|---|---|
| `logins`, 80,000, 20,000 | New | 40, 46, 45 | 2.9, 2.6, 2.5 | 13, 13, 13 | 0 |
| | Old | 40, 45, 43 | 3.5, 2.8, 2.6 | 14, 13, 13 | 0 |
| `collectors`, 2,800, 5,000 | New | **0.95, 1.09, 1.04** | 5.7, 4.96, 4.7 | 16, 15, 15 | 0 |
| | Old | 1.71, 1.80, 1.81 | 6.6, 7.0, 6.6 | 19, 21, 19 | 7,892, 7,919, 8,060 TRYAGAIN |
| `credit-all`, 300,000, 20,000 | New | **151, 169, 166** | 5.4, 5.6, 5.2 | 23, 24, 23 | 0 |
| | Old | 186, 187, 189 | 5.7, 5.6, 5.1 | 24, 23, 24 | 0 |

† That part of the output was lost. In its one `restart-one`, `43c44e1` had p99s of 46 and 72 ms against 8.4 and 21. After `restart-all` it was within the limits in 5.9 and 10.9 s.
`drill overload` failed one run of three (seed 809759320), with 1,999 errors in the flood. The same seed failed again once in four runs: the generator's kernel gave up a connection that a node had not read for 3 s. `picket bench` has that limit no longer.

## On a busier host

`6ad8bde` against `622ca45`, with the settings of `docs/run/speed.md`, but 10 s for `ROUND_TRIP`. The new waited for the host for 6, 4 and 4% of their CPU time, and the old for 17, 1 and 9%.
The only errors were 4,436 TRYAGAINs in the old build's first `real-saves`. **These runs showed the slower writes in `shallow`,** which `9fc4cac` then mended in part, at the price of the gain in `-35k`.

| | Thousands per CPU second, new | Old | Read p99 in ms, new | Old | Write p99, new | Old |
|---|---|---|---|---|---|---|
| `real-saves` | 51.3, 50.6, 51.6 | 45.6, 45.6, 47.4 | 7.4, 9.2, 7.1 | 49, 4.4, 15 | 20, 85, 19 | 462, 13, 113 |
| `small-saves` | 60.2, 61.5, 60.8 | 51.7, 51.2, 48.3 | 4.7, 4.7, 4.6 | 8.8, 5.4, 5.7 | 13, 13, 13 | 21, 15, 15 |
| With `ROUND_TRIP=1ms` | 56.0, 56.5, 55.7 | 56.3, 53.4, 51.2 | 11, 8.9, 9.0 | 41, 15, 19 | 30, 23, 22 | 38, 19, 22 |
| `shallow-35k` | 14.2, 14.9, 14.6 | 10.6, 11.8, 10.5 | 3.2, 3.1, 3.1 | 3.5, 3.2, 3.7 | **18, 19, 18** | 14, 14, 15 |
| `-100k` | 20.8, 21.1, 22.0 | 16.1, 17.0, 16.1 | 3.9, 3.8, 3.7 | 4.9, 3.9, 4.6 | **16, 16, 17** | 15, 13, 14 |
| `-300k` | 33.2, 33.3, 33.4 | 32.1, 30.9, 30.8 | 6.6, 4.98, 4.97 | 8.5, 5.7, 6.7 | 23, 19, 18 | 27, 18, 21 |
| `-4000` | 21.8, 23.1, 23.3 | 17.8, 18.6, 19.0 | 5.7, 5.5, 5.3 | 5.8, 5.4, 5.2 | **19, 19, 19** | 15, 15, 15 |
| `write-heavy` | 17.0, 16.5, 17.5 | 15.6, 15.5, 15.7 | 7.1, 9.8, 6.8 | 16, 13, 8.1 | 26, 32, 24 | 42, 33, 25 |
| `light` | 2.51, 2.58, 3.33 | 2.12, 1.94, 2.06 | 1.2, 1.2, 0.7 | 1.3, 1.5, 1.2 | 4.8, 4.8, 3.3 | 4.8, 4.6, 4.4 |

## Thirty minutes on separate machines

One run each of `677bd37` at the peak, on five separate machines of 8 cores, with six more making the load, and `--request-retention 5m`. We chose the five from seven by a short test of their speed. Their packets went through a [slow tunnel](../docs/run/scaling.md), so a bare TCP echo and a bare `fdatasync` ran beside them.
Both delivered 625,000 operations a second, with **no refusal, no view change and a correct ledger. Both missed the limits.** [An earlier build](scaling.md#thirty-minutes-on-five-machines) missed them by far more.

| | `real-saves` | `many-players` |
|---|---|---|
| Reads, p50 / p99 in ms | 9.3 / **67** | 6.3 / **31** |
| Writes | 25 / **79** | 25 / **58** |
| Read p99, in the best and the worst five minutes | 31, 128 | 24, 37 |
| The bare echo, over the six generators | 2.5 to 5.1 / 8 to 21 | 1.9 to 4.3 / 7 to 14 |
| The bare `fdatasync`, over the five nodes | 0.4 to 0.7 / 1.4 to 4.4 | 0.5 to 1.2 / 1.8 to 6.5 |
| Errors | None | 10,495 writes dropped unsent, in the first 10 s |
| The nodes' CPU, in all | 11.6 cores | 10.8 cores |
| Time that the host took from a node | 1 to 4% | 1 to 14% |
| The largest node | 1.1 GiB, level | 7.2 GiB, level |
| A node's disk | 8.7 to 10.2 GB, level | About 9 GiB at first and 10 at the end, **still rising** |

The probes' figures are those of their median period, of 20 s for the echo and 5 s for the sync, so they leave out the worst spells.

The echo alone misses the read limit, and the disks were quick. But the network is not the whole miss: in the first five minutes of `real-saves`, one node's own sample had a tenth of its reads over 5 ms. We have not found why.

The dropped writes were those of three generators that began the peak while the other three were still loading as fast as they could. **Their writes waited up to 7.6 s behind that load.** `231f74a` has since changed how such clients take turns, and has not had this run.

## What ending the wrong answers cost

Nothing that three runs can show. `FOR=15s WARMUP=5s bench/measure small-saves` ran at the peak with 100,000 players, in turn, on one 32-core machine that ran nothing else. Every ledger was correct.

| | Operations per CPU second | Read p99, ms | Write p99, ms |
|---|---|---|---|
| `f1a3a4a` | 76,500, 66,600, 64,700 | 2.6, 5.1, 6.1 | 12, 18, 21 |
| `b75b1ad` | 74,700, 86,300, 73,400 | 2.9, 2.1, 2.8 | 13, 14, 12 |

The ranges overlap, and no change aimed at speed, so this is no gain.

`PLAYERS=300000 bench/measure kill` on `b75b1ad` carried 624,900 a second through a killed node, with a correct ledger. The slowest write took 1.07 s.
The run as a whole was outside the limits: the p99s were 19 ms and 568 ms, and writes missed theirs in 11 of 60 seconds. It was within them again 6.9 s after the node's restart, but for six later seconds.
An earlier run, on 26 cores beside other tests, missed the write limit in 46 of 60 seconds, and its ledger's verdict was not kept.

## 88b7957 against 622ca45

"New" is `88b7957`, or where marked ‡ `9610f8a`, whose event loop let a link's input wait for its next poll. "Old" is `622ca45`, from before fair shares, expiry, transfers and the change feed.
They ran in turn, and every run is listed in its order. To reproduce a row, run `make build && bench/measure NAME` with the settings shown.

**At the peak the new build does 17 to 27% more for each CPU second, refuses nothing for load, and keeps far more of a hot key's reads. Its writes mostly take 1 to 4 ms longer at the p99, it holds the limits at the peak only in short runs, and two bulk jobs run slower.**

### The main job

Each run delivered its rate, with no error and no view change. The first four names are the peak: 600,000 reads and 25,000 writes a second. Warm-ups were 1 to 10 s.
The old waited for the host for 0.5, 2 and 0.1% of their CPU time, and the new for 0.2, 0.2 and 5%. `many-players` is of `677bd37`, which waited for 1%, and the old for 13%.

| `NAME`, `PLAYERS`, `FOR` | Build | Thousands per CPU second | At the median | Read p99, ms | Write p99 | Runs within the limits |
|---|---|---|--:|---|---|--:|
| `many-players`, 2,000,000, 60 s | `677bd37` | 47.6 | −1% | 4.9 | 38 | 0 |
| | Old | 47.9 | | 5.3 | 53 | 0 |
| `real-saves`, 50,000, 45 s | New | 56.9, 53.5, 49.7 | +17% | 4.5, 4.8, 9.5 | 13, 14, 32 | 2 |
| | Old | 44.3, 45.6, 46.6 | | 5.4, 7.0, 3.9 | 21, 17, 12 | 1 |
| `small-saves`, 50,000, 12 s | New | 68.5, 65.0, 59.8 | +27% | 4.0, 4.1, 4.6 | 12, 12, 13 | 3 |
| | Old | 53.8, 51.3, 50.1 | | 3.4, 3.7, 3.6 | 10, 11, 10 | 3 |
| `small-saves`, 20,000, 5 s, `ROUND_TRIP=1ms` | New | 57.2, 56.2, 55.5 | +6% | 7.6, 7.9, 10 | 20, 20, 26 | 0 |
| | Old | 54.3, 53.2, 53.0 | | 13, 14, 13 | 16, 17, 17 | 0 |
| `shallow`, 20,000, 5 s: `-35k` | New | 14.0, 12.8, 13.0 | −1% | 2.4, 2.9, 2.8 | 14, 15, 16 | 3 |
| | Old | 13.7, 12.8, 13.1 | | 2.7, 2.8, 2.7 | 14, 14, 14 | 3 |
| `-100k` | New | 24.2, 21.1, 19.7 | +16% | 3.2, 3.4, 3.7 | 17, 15, 17 | 3 |
| | Old | 18.2, 18.0, 18.4 | | 3.5, 3.7, 3.4 | 13, 13, 13 | 3 |
| `-300k` | New | 33.8, 33.3, 32.7 | +7% | 4.5, 4.6, 6.1 | 17, 17, 23 | 2 |
| | Old | 31.6, 31.2, 31.1 | | 4.5, 4.8, 4.5 | 15, 17, 15 | 3 |
| `-4000` | New | 23.8, 24.4, 20.4 | +13% | 4.5, 4.4, 5.3 | 17, 17, 18 | 2 |
| | Old | 21.0, 20.5, 21.2 | | 4.6, 4.9, 4.7 | 14, 14, 14 | 3 |
| `write-heavy`, 30,000, 7 s | New | 18.8, 17.5, 16.7 | +10% | 6.6, 7.0, 8.7 | 19, 25, 29 | 0 |
| | Old | 16.6, 15.6, 15.9 | | 5.1, 7.9, 6.4 | 16, 28, 25 | 0 |
| `light`, 1,000, 7 s | New | 3.08, 2.71, 2.74 | +16% | 0.8, 1.1, 0.9 | 3.9, 4.5, 3.7 | 3 |
| | Old | 2.64, 2.32, 2.37 | | 0.9, 1.0, 1.0 | 3.4, 4.3, 4.2 | 3 |
| `starved`, 200,000, 12 s, `CACHE=51MiB RATE=150000` | New ‡ | 11.6, 10.5, 10.5 | +2% | 4.6, 4.7, 4.9 | 14, 15, 16 | 3 |
| | Old | 10.6, 10.1, 10.3 | | 5.2, 4.8, 5.1 | 14, 13, 14 | 1 |

**With small saves, the new build's p99s are a little higher:** 0.6 ms for reads and 2 ms for writes. [On a busier host](speed-history.md#on-a-busier-host), a build just before it missed the limits in all three runs of `real-saves`.

**It also writes more:** 13 to 46% with small saves, mostly the change feed, and about the same with real ones, of which it loaded 50,000 in 21 to 26 s against 14 to 21. At light load a node takes 0.38 GB against 0.19.
In `real-saves`, a bare `fdatasync` took over 10 ms in 8 of the 15 seconds whose writes were slow; [longer runs](speed-history.md#the-slow-seconds-are-mostly-the-disks) blame the disk for most.

### Against the aims

| Aim | Measured | |
|---|---|---|
| The main job costs no more CPU than before the new features | +2 to +27% of work per CPU second; −1% in `shallow-35k`, which is within the noise | met |
| 65,000 operations per CPU second | 60,000 to 68,000 with small saves and few players; 50,000 to 57,000 with real saves. On a quicker host, for thirty minutes, 68,000 with two million players and 60,000 with real saves | **missed** with real saves |
| The peak for 30 minutes within the limits, with no refusal | No refusal, and memory and disk level. A read p99 of 4.7 and 6.4 ms; a write p99 of 56 and 293, on a shared disk that stalls | **missed** |
| A planned restart fails no request, and keeps the limits | None failed. Within the limits in two runs of three | **missed** once on the limits |
| A node of 16 cores loads at 2 s a GB | 1.4 to 1.5 with no traffic, and [far slower](forty-million.md#after-the-power-cut) on small, busy machines | met when quiet |
| A hot key keeps 90% of its reads on loopback | 87 to 89% | **missed** |
| And 75% with 1 ms between nodes | 70 to 73% | **missed** |
| Its writes stay within their limit | A p99 of 14 to 21 ms | met |
| Its median read takes at most the tail's and one round trip | [3.5 to 3.8 ms against 1.2 to 1.3](hot-keys.md#measured), on an earlier build | **missed** |
| Over 95% of reads stay in their zone | [All](forty-million.md#the-highest-rate) | met |
| 60% of linear growth from 10 machines to 100 | [43%](forty-million.md#the-highest-rate) | **missed** |
| Beside greedy clients and jobs, no ordinary client gets an error, and no view changes | None in any run | met |
| The greedy get no error either | None from a node. In `overload` the flood's generator timed out | met |
| Ordinary clients stay within twice the limits | Beside the three jobs, and seven greedy clients of eight | **missed** narrowly beside writes that miss the cache, and under overload |
| Twice overloaded, 90% of the best rate | 113 to 141% of a best that was found too low | met, as far as the drill can tell |

Not measured against the old on this build: `many-players`. Not measured on it at all: `starved` at full size, `highest`, `real-saves-disk`, `bench/expiry` and the cost of TLS.

## c567f870 against f1a3a4a

**At the peak, `c567f870` does about a quarter more for each CPU second than `f1a3a4a`. The aim was twice as much, and neither keeps the limits in every run.**
They ran in turn, and every run is listed in its order. No request failed. The new runs waited for the host for 6, 0.2 and 1.5% of their CPU time, and the old for 1, 0.9 and 0.1%.
In `mostly-idle` that was 2, 0.3 and 0%, and 5, 2 and 0.1%. Warm-ups were 3 s, but 8 for `mostly-idle` and 1 for `lone-write`.

| `NAME`, `PLAYERS`, `FOR` | Build | Thousands per CPU second | Ratio of medians, and the aim | Read p99, ms | Write p99 | Runs within the limits |
|---|---|---|---|---|---|--:|
| `many-players`, 300,000, 10 s | New | 64.3, 68.4, 66.3 | 1.23; 2 | 6.9, 4.3, 5.02 | 23, 33, 19 | 0 |
| | Old | 50.9, 53.7, 54.9 | | 5.7, 4.8, 5.2 | 34, 17, 32 | 1 |
| `real-saves`, 20,000, 8 s | New | 56.5, 62.1, 60.1 | 1.25; 2 | 6.2, 4.2, 4.4 | 22, 14, 16 | 2 |
| | Old | 48.2, 47.9, 51.9 | | 4.9, 5.4, 4.7 | 14, 17, 13 | 2 |
| `mostly-idle`, 300,000, 10 s, `CACHE=165MiB` | New | 61.7, 67.2, 69.5 | 1.85 | 12, 4.3, 4.8 | 28, 16, 17 | 2 |
| | Old | 35.7, 36.3, 39.3 | | 67, 25, 11 | 80, 66, 35 | 0 |
| `write-heavy`, 30,000, 5 s, `RATE=150000` | New | 17.9, 19.8, 20.0 | 1.35; 2.5 | 4.0, 3.3, 3.3 | 22, 21, 16 | 3 |
| | Old | 13.1, 14.6, 15.4 | | 5.4, 4.99, 4.7 | 20, 24, 21 | 2 |
| `thousand-clients`, 30,000, 5 s | New | 21.4, 23.1, 23.3 | 1.25; 1.5 | 4.3, 4.0, 3.9 | 18, 18, 18 | 3 |
| | Old | 16.8, 18.4, 20.9 | | 4.3, 4.0, 3.3 | 16, 16, 14 | 3 |

The first three are the peak: 600,000 reads and 25,000 writes a second. The next two saturate the nodes, with 30,000 players for 5 s, and so keep no limit.

| | New | Old | Ratio of medians, and the aim |
|---|---|---|---|
| `reads-alone`, thousands per CPU second | 423, 463, 421 | 276, 266, 319 | 1.53; 3 |
| `writes-alone`, thousands per CPU second | 12.8, 13.8, 13.4 | 7.7, 8.0, 9.0 | 1.68; 2.5 |
| `writes-alone`, thousands a second | 268, 303, 286 | 176, 187, 212 | 1.53; 2.5 |
| `lone-write` for 2 s, median in ms | 1.83, 1.67, 1.50 | 2.38, 1.75, 1.69 | No clear gain; 0.5 |

[The roofline](roofline.md) says where the time goes, and what each change gained.

### Beside Valkey

Both were offered the same mix, in turn, with five synced copies. Picket did 1.1 to 1.2 times the work for each core, and kept the limits in every run. Valkey 9.1 missed them in every run.
It had one I/O thread, and the numbers of shards were not searched. The host's wait was under 3%.

    make compare ARGS='--systems picket,valkey --valkey-shards 3 --steps 1 --save-bytes 256 --warmup 2s --rate "picket=100000;valkey=100000" --out /tmp/beside'

| Operations a second | | Thousands per CPU second | Read p99, ms | Write p99 |
|---|---|---|---|---|
| 100,000 | Picket `c567f870` | 37.2, 40.4, 40.0 | 2.2, 1.9, 1.9 | 16, 15, 16 |
| | Valkey, 3 shards | 33.4, 34.0, 35.4 | 2.8, 4.7, 2.3 | 44, 50, 45 |
| 300,000 | Picket `b4491c01` | 56.3, 61.5, 61.9 | 3.5, 3.0, 3.0 | 16, 15, 15 |
| | Valkey, 5 shards | 52.1, 51.8, 53.4 | 13, 24, 21 | 31, 45, 44 |

## Long runs, restarts and greedy clients, on 88b7957

Here "new" is `88b7957`, or where marked ‡ `9610f8a`, and "old" is `622ca45`.

### Thirty minutes

One run each at the peak: `PICKET_REQUEST_RETENTION=5m FOR=30m TIMELINE=1 bench/measure NAME`. The host took about 2% of the machine's time.
Both delivered 625,000 operations a second, with **no refusal, no view change, level memory and disk, and a correct ledger. Both missed the limit for writes, mostly when the one disk stalled.**

| | `real-saves` (`88b7957`) | `many-players` (`330a948`) |
|---|---|---|
| Operations per CPU second | 60,000 | 68,100 |
| Reads, p50 / p99 / worst in ms | 1.1 / **6.4** / 329 | 0.96 / 4.7 / 101 |
| Writes | 9.6 / **293** / 2,990 | 9.6 / **56** / 495 |
| Seconds whose write p99 was over 25 ms | 781 of 1,800 | 416 |
| Those in which a bare `fdatasync` beside the nodes took over 10 ms | 664, and up to 192 ms | 344, and up to 186 ms |
| Of the seconds in which it did not, those within the limit for writes, and for reads | 88% and 80% | 94% and 90% |
| Errors | 2,054 operations that the generator never sent (`BACKLOG`) | None |
| The largest node | 1.2 GB | 8.0 GB |
| A node's disk, from the tenth minute on | 9.6 to 10.9 GiB | 9.2 to 10.2 GiB |

In `real-saves` the five nodes wrote 420 MB a second, and the disk was over 80% busy when we looked. The window of writes [made its worst stall worse](cold-writes.md), which `330a948` mends in part.
`make test` ran on two of the cores during the first six minutes of `many-players`.

With a machine and a disk for each node, [`677bd37` had no such stalls](#thirty-minutes-on-separate-machines), and p99s of 31 to 67 ms for reads and 58 to 79 for writes. But there a bare TCP echo had 7 to 21 ms, so **the limits have not been shown for thirty minutes anywhere.**

### Restarts

In `restart-one` ‡ (`PLAYERS=50000 FOR=16s`), the new build failed no request, where the old left 54, 37 and 49 in doubt. Its p99s were 4.8, **5.6** and 4.95 ms for reads and 16, 20 and 18 for writes, against 16, 7.2 and 8.0, and 25, 19 and 18.
Its worst second had a read p99 of 13, 31 and 10 ms. After `restart-all` ‡ (`FOR=20s`), new was back within the limits in 4.9, 3.9 and 3.9 s, and old in over 14, 4.9 and 3.9.
[scaling.md](forty-million.md#faults-at-that-load) has restarts and a power cut at the real size.

With 16 cores and no traffic, a node [loads its keys](cold-start.md#the-cost-of-loading) at 1.5 and 1.4 s a GB (`a5468ac`).

### A hot key

`SHAPES="4x128 32x8" ROUNDS=2 bench/measure hot-key` ‡. The key gets 50,000 writes a minute, and every read was current.

| Between nodes | Connections × reads in flight | Share of the clean rate, new | Old | The writes' p99 in ms, new | Old |
|---|---|---|---|---|---|
| Loopback | 4 × 128 | 89, 88, 89% | 63, 62, 64% | 14, 14, 14 | 5.9, 5.1, 4.8 |
| | 32 × 8 | 89, 87, 88% | 65, 65, 67% | 15, 15, 15 | 6.0, 7.1, 6.7 |
| `ROUND_TRIP=1ms` | 4 × 128 | 73, 73, 73% | 30, 30, 30% | 21, 21, 20 | 9.0, 9.1, 8.4 |
| | 32 × 8 | 71, 70, 71% | 35, 37, 34% | 21, 21, 21 | 9.7, 197, 9.4 |

The clean rates were 4.8 to 5.2 and 1.9 to 2.0 million reads a second. The key's writes [pay for the gain](hot-keys.md).
**`picket-lab drill hot-key` failed on its claim of 90%** when it [last ran at full size](#when-fair-shares-were-new).

### Beside greedy clients

`picket-lab drill greedy` passed three times of three, with **no error for anyone and no view change**. The first and third runs, here and in `overload`, waited for the host for 10% of their CPU time. The old build, with the drill's files copied into it, failed three times on an earlier day.
It changed every chain's view in two runs, and gave the greedy clients over 20 million errors in each. The errors and latencies below are the ordinary clients'.

| Beside | Errors, old | Read p99 in ms, new | Old | Purchase p99, new | Old | Greedy requests a second, new | Old |
|---|---|---|---|---|---|---|---|
| Nobody | 0, 0, † | 0.9, 0.8, 0.8 | 0.9, 0.8, † | 12, 11, 12 | 12, 11, † | | |
| Saves of 50 KB | 708, 400, 632 | 5.4, 2.1, 2.5 | 27, 19, 39 | 47, 34, 36 | 688, 922, 1,131 | 2,736, 3,120, 2,720 | 2,784, 2,246, † |
| Writes that miss the cache | 0, 43, 8 | 9.5, **10.6, 11.7** | 58, 38, 157 | **50.4**, 43, 46 | 631, 545, 516 | 98, 134, 106 thousand | 73, 69, 73 |
| A flood of GETs | 88, 118, 90 | 8.8, 2.7, 8.0 | 4.8, 5.1, 6.0 | 33, 19, 40 | 18, 20, 24 | 4.6, 3.5, 3.4 million | 3.7, 3.8, 4.2 |
| GETs of 1 MiB | 0 | 3.4, 3.0, 3.9 | 6.6, 5.5, 6.4 | 20, 15, 21 | 20, 20, 20 | 1,324, 1,426, 1,283 | 607, 639, 620 |
| HGETALLs of 30,000 fields | 0 | 2.2, 2.0, 2.2 | 2.1, 2.7, 2.3 | 15, 14, 16 | 13, 13, 13 | 331, 374, 350 | 342, 322, 324 |
| INCRs of one key | 0 | 1.5, 1.3, 1.8 | 1.6, 1.9, 1.6 | 16, 16, 17 | 15, 166, 133 | 50, 54, 56 thousand | 89, 85, 108 |
| SMEMBERS of a million | 0 | 1.3, 1.0, 1.3 | 1.1, 0.9, 1.1 | 12, 12, 12 | 12, 12, 12 | 4, 5, 4 | 2, 3, 2 |
| Stalled requests | 4, 0, 0 | 1.1, 1.1, 1.4 | 1.4, 1.4, 1.4 | 15, 19, 20 | 32, 33, 24 | | |

Bold is over twice the limit. † That part of the output was lost.

`picket-lab drill overload` offers nodes of one thread twice the best rate that it has found. It passed three times of three, once with seed 603722715, with which an earlier build [failed on a very busy host](one-loop.md).
The old build ran the drill once, on an earlier day, and failed.

| | Best found, thousands a second | Served under overload | Ordinary clients' errors | Their read p99, ms | Purchase p99 |
|---|---|---|--:|---|---|
| New | 150, 259, 136 | 201, 294, 191 | 0 | **11, 15, 12** | **91, 99, 98** |
| Old | 81 | 78, and 6.2 million TRYAGAIN | 1,050 | 56 | 336 |

What the nodes did not take, the generator never sent or gave up, with 11,000 to 73,000 timeouts a run. **Purchases are slower here than on `677bd37`,** where their p99 was 65 to 73 ms.

The [jobs](bench-reference.md#jobs) ran ‡ with `RATE=50000 FOR=10s FLAGS="--job-again --job-rate=N"`. The ordinary clients got no error on either build, and no view changed.

| Job, N, `PLAYERS` | Build | Thousands of turns a second | Ordinary read p99, ms | Write p99 | The job's errors |
|---|---|---|---|---|---|
| `logins`, 100,000, 20,000 | New | 56, 53, 58 | 3.9, 4.5, 4.1 | 14, 14, 15 | 0 |
| | Old | 37, 41, 43 | 3.3, 2.7, 2.7 | 14, 13, 13 | 0 |
| `collectors`, 4,000, 5,000 | New | **1.28, 1.23, 1.25** | 4.7, 4.8, 4.4 | 17, 17, 16 | 0 |
| | Old | 1.65, 1.76, 1.79 | 7.4, 6.4, 6.4 | 21, 19, 18 | 8,017, 7,925, 7,742 TRYAGAIN |
| `credit-all`, 400,000, 20,000 | New | **181, 174, 183** | 8.2, 7.6, 7.7 | 26, 27, 26 | 0 |
| | Old | 173, 200, 200 | 6.5, 5.4, 5.5 | 27, 23, 24 | 0 |

Old's turns include those with a refusal. `logins` offered only 1.8 times what the new build carried. In the runs marked ‡, the first old one waited for the host for 4%, and the others for 0.3% at most.

### Beside etcd and Redis

![The highest rate within the limits](../compare/results/chart.svg)

This is the run of `fa57d44`, with 20,000 players and only 5 s for each rate. Over three rounds, Picket gave 652,000 to 805,000 a second, Redis 109,000 to 124,000, and etcd 3,500 to 6,900; others have measured 10,000 for etcd.
[The table](../compare/results/table.md) has each one's promise, and [compare/](../compare/README.md) the set-ups.

## The manual's figures for e1856781

These were measured on `e1856781`, or on a slightly earlier build where a section or a † says so. The targets are that release's, and bold figures missed them. [quiet-figures](quiet-figures.md) has the runs.

### The highest rates

| Name | `PLAYERS`, `WARMUP`, `FOR` | Measured | Target |
|---|---|---|---|
| `highest`, `RATE=250000 FLAGS="--reads-per-write=2 --steps=5"` | 20000, 1s, 3s | **211,000 to 240,000** a second within the limits | 347,000 (2.5 times) |
| | | **24,700 to 26,900** per CPU second | 37,000 (2.5 times) |
| `writes-alone` † | 20000, 2s, 4s | **262,000 to 310,000** a second | 439,000 (2.5 times) |
| | | **12,500 to 14,600** per CPU second | 20,300 (2.5 times) |
| `thousand-clients-one-node` † | unset, 1s, 3s | 468,000 to 552,000 a second | 326,000 (3 times) |

### Beside Valkey, etcd and the first build

    make compare ARGS='--players 5000 --duration 3s --steps 5 --rate "picket=700000;valkey=100000;etcd=6000" --out /tmp/highest'

Each keeps five copies. [compare/](../compare/README.md) has the set-ups, and what each promises.

| | Highest rate within the limits | Per CPU second |
|---|---|---|
| Picket | 567,000 to 700,000 | 53,000 to 66,000 |
| Valkey 9.1, 16 shards | None found: its write p99 was 45 to 62 ms at every rate from 26,000 to 100,000 | |
| etcd 3.7 | 3,100 to 4,000 | 580 to 670 |

Valkey does better with fewer shards and more connections, and its best set-up was not searched for. The target is more work for each core at every load. **At the two lighter loads, Picket only ties.**

    make compare ARGS='--systems picket,valkey --players 5000 --duration 3s --steps 1 --save-bytes 256 --valkey-shards 3 --rate "picket=100000;valkey=100000" --out /tmp/beside'

| Rate, and other flags | Picket: thousands per CPU second | Read / write p99, ms | Valkey | Read / write p99 |
|---|---|---|---|---|
| 35,000, `--lanes 64` | **13.2 to 14.1** | 2.7 / 16 | 13.3 to 13.6 | 3.6 to 4.1 / 12 to 13 |
| 100,000 | **33.8 to 34.5** | 1.9 to 2.4 / 15 | 33.5 to 35.1 | 2.4 to 2.9 / 42 to 55 |
| 300,000, `--valkey-shards 5` | 60 to 62 | 3.4 to 3.6 / 15 | 52 | 18 to 21 / 42 to 49 |

In `RATE=50000 PLAYERS=5000 WARMUP=2s FOR=6s bench/measure few-players`, Picket does 18,500 to 19,200 per CPU second, which is 2.8 times [the first baseline](baseline.md). Its writes take longer: a median of 12 ms against 3 to 4.

### A hot key, and a killed node

| Name and settings | Measured | Target |
|---|---|---|
| `hot-key`, `SHAPES=4x128 ROUNDS=2` | 5.5 to 5.7 million reads a second, **87 to 88%** of the clean rate | 95% |
| The same with `ROUND_TRIP=1ms` | 4.6 to 4.8 million, **73 to 75%** | 90% |
| `kill`, `PLAYERS=30000 WARMUP=2s FOR=18s` | The worst write took 1.00 to 1.05 s | 1.3 s |
| | The read p99 was **24 to 29** ms in the second of the kill, and up to **16** after the node's return | 5 ms |

### Features

    bench/features import expiry
    KEYS=200000 bench/features transfers restore

| | Picket | Valkey 9.1, with one copy and no log | Target |
|---|---|---|---|
| Importing a million keys, keys a second | **69,000 to 84,000** | 282,000 to 454,000, as SETs | 150,000 |
| Expiring a million keys, s | 6.0 to 6.1 | 4.2 to 4.9 | 7 |
| Transfers a second †, before they gained fees and unique items | **40,000 to 44,000** | 130,000 to 135,000 | 50,000 |
| Restoring small keys, MB/s † | **44 to 47** | | 75 |

In `KEYS=200000 bench/features ranks` †, a score takes 18 µs of CPU, a rank **27** and the top ten **26**. Valkey takes 11 to 13, and the target is twice that.

### Idle players

These figures are from a slightly earlier build.

These ran once each. [The journal](small-cache.md) has the second and third rows, which ran for 8 and 10 s. The first three rows use `PLAYERS=100000 WARMUP=4s FOR=6s FLAGS=--read-from=near`, and the last two `CACHE=16MiB RATE=300000 WARMUP=2s FOR=31s`.

| Name and settings | Measured | Target |
|---|---|---|
| `mostly-idle`, `CACHE=8GiB` | 66,000 per CPU second, within the limits | |
| `mostly-idle`, `CACHE=32MiB` | 90% of that, within the limits | 75%, within the limits |
| `cold-logins`, `CACHE=32MiB` | 0.9 reads and about **450 µs** of CPU a login, and a p99 of 8.1 ms. The peak stayed within the limits | 1.5 reads, 250 µs, 10 ms |
| `logins-alone`, `PLAYERS=80000 CACHE=24MiB WARMUP=1s FOR=5s` | **282 µs** of CPU a login, and a p99 of 5.6 ms | 250 µs |
| `restarts-idle`, `PLAYERS=12000` | Within the limits 6.2 s after one node starts, and 5.9 s after all do | 10 s |
| `restarts-idle-tenfold`, `PLAYERS=120000` | **7.2 and 8.5 s** | No later |

### Growing

These figures are from slightly earlier builds.

    PLAYERS=15000 WARMUP=3s bench/measure grow

In one run at 597,000 operations a second, half of what a closed loop delivers, the cluster doubled its nodes and chains and went back. No request failed, and the ledger was correct.

| The median second's p99, ms | As usual | Splitting, 68 s | Merging, 42 s | Draining, 156 s | Target |
|---|--:|--:|--:|--:|---|
| Reads | 3.3 | **31** | **37** | **14** | Twice the usual |
| Writes | 16 | **54** | **65** | **33** | Twice the usual |

A move held its slots' writes for 59 ms at the median, and **228** at most. The target is 100.

With 100,000 players, at 484,000 a second, the splits took 180 s, with p99s of **36** and **56** ms. No request failed, and writes were held for **164** ms at most. That run was stopped amid the merges.
At 305,000, half of the highest rate within the latency limits, the phases' p99s were **5 to 28** times the usual for reads, and **2 to 6** for writes. The slowest read took **930** ms, and the longest hold **258**.

### Three regions

These figures are from a slightly earlier build.

    FOR=9s bench/regions speed

The round trips are 80, 160 and 220 ms. The ranges cover all three regions, and four runs. In the slowest run the host gave the machine a third of the CPU that it asked for.

| | Measured | Target |
|---|---|---|
| Purchases carried | 25,000 a second, with no error | 25,000 |
| Their median, with heads in every region | 404 to **575** ms | 255 ms and a trip to the head, so 475 at most |
| A clean read's median | 0.3 to 2.5 ms | |
| Its p99 | 1.3 to 1.6 ms in [three later runs](regions.md#clean-keys-taken-for-dirty). A busy host has made it **5.5 to 27** | 5 ms |
| The hot key, written from every region | All writes carried, and 98% of the reads' rate | All writes |
| Its reads' median, 80 and 220 ms from the tail | 77 to 85 ms, and 217 to 226 | One trip |

### A hundred nodes

These figures are from a slightly earlier build.

    TMPDIR=/dev/shm PACKETS=1 NODE_RATE=400 LOADING=6s WARMUP=1s FOR=5s KINDS="cell any cell/100ms any/100ms" bench/cells 5 100

This is the CPU for an operation on 100 nodes, as a multiple of that on five. So that 100 fit the machine, each gets only 400 operations a second, and keeps its files in memory.

| Clients | Sending at once | In batches of 40 | Target |
|---|---|---|---|
| Keep to a [cell](../docs/run/placement.md#cells) | 0.95 to 1.15 | 1.12 to **1.75** | 1.25 |
| Talk to every cell | 0.83 to 1.17 | 1.53 to **2.08** | 2 |

An idle node among the 100 takes 1.2 to 1.5% of a core. The target is 2%.

### Not measured on this build

Earlier builds have figures for [scripts](scripts.md), [blocking reads](blocking-reads.md#measured), [greedy clients](speed-history.md#beside-greedy-clients)
and [thirty minutes](speed-history.md#thirty-minutes). No run of thirty minutes has kept the limits, nor did [a later one](thirty-minutes.md).
