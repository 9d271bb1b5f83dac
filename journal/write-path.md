# The write path: packed frames, and groups of events

**The decision.** The protocol and its events stay as they were. A link's messages share a frame, a node runs them in groups of 16, and it fetches
a group's memory before it runs any of them. [The second sync](second-sync.md) has an entry of its own.

**The aims were missed.** Together with the work on reads, the loop and the store, a node does 1.6 times the work of `f1a3a4a` at the peak, and 1.5 times
under heavy writes. The aims were 2 and 2.5. A lone write is a sixth quicker, and the aim was a half.
Part of that gain was later given up for the reads' p99: [peak](peak.md) has the newer figures.

## The problem, and how we knew

A write cost about 180 µs of CPU on five replicas, against a floor of 33. It is five events on each: entry, sync, mark, commit and apply.
In a profile at two reads to a write, the chain's logic and its wiring were 22% of a node, without running and applying the entry.
The hottest of its functions hardly compute: `tryStep`, which takes a lock, had 1.7% to itself, `dispatch` 1.7%, and `Gate.touch`, one load and one store, 1.5%.
So they were waiting for memory (reasoned; the machine has no hardware counters). 400 replicas do not fit in a core's cache.

## What was changed, and what each gained

A pair is two clusters at once on the same five cores, compared by operations per CPU second. Those cores were crowded, so its latencies mean nothing.
Shares are of single profiles at 75,000 operations a second, two reads to a write. Every ledger was correct.

| Change | By itself (measured) |
|---|---|
| One frame and checksum for a link's messages, in a fixed layout (d348a9b) | Encoding fell from 2.0% to 0.5, and decoding from 3.0 to 1.9. What is left is mostly the copy of each entry, and its check |
| Fetching a group's replicas ahead, with the usual fields together; `flow` in place of `advance` (d533985) | The logic and its wiring fell from 22% to 12, and the fetching takes 2.5 |
| The log's note keeps its tips (73160f2) | From 2.2% to 0.5 |
| Those three together | Pairs of 1.17 at two reads to a write, and 1.05 at 24 to a write |
| Showing the store a group's committed entries together (da519a5) | Not measured alone. It landed with the store's own changes, and applying fell from 17% to 13.5 with its fetching |
| A group commit in every other round (2f447ff) | A pair of 1.04 |
| One flush for a turn's writes (2f447ff), and batching that outlasts a stall (4f540a7) | Not measured alone. Neither does anything in a steady run: see below |
| Yielding before a round's sync | Pairs of 1.02 and 1.04. Go's monitor thread slept 113 and 130 times a second, against 639 and 880 |

**The governor gave up when it was needed most.** On a host that kept stalling, a profile had 13% of a node in sending to peers, mostly one question at a time.
So the node was not in rounds. One slow window ended them, and the burst after a stall then ran unbatched for up to 1.5 s. Batching that has lasted half a second now gets as long to recover.

**The monitor thread** was up to 3.8% of a node, and I first blamed the number of syncs. The cause is in Go's `retake`. A goroutine that a timer wakes inherits its processor's time slice,
which on an idle processor is long over. The monitor then takes the processor away in the first system call, and after each such taking it goes back to naps of 20 µs.

## All together (measured)

A quiet machine of 32 cores, `f1a3a4a` and 6b86618 in turn, three runs each, 20,000 players, 2 to 4 s after a warm-up. 6b86618 has the other work of its day too, and lacks the yield.
The CPUs waited for their host 3.5% of the time in the first old run, and under 0.5% in the others. Every ledger was correct. Runs so short have no deep compactions.

| `bench/measure` | | `f1a3a4a` | 6b86618 |
|---|---|---|---|
| `small-saves`, the peak | Thousands per CPU second | 52.0, 57.5, 60.5 | 88.0, 93.0, 96.5 |
| | Read p99, ms | 5.58, 4.58, 4.37 | 5.30, 4.95, 4.75 |
| | Write p50 / p99, ms | 9.8 / 20.6, 8.7 / 14.7, 8.5 / 13.4 | 12.7 / 16.6, 12.1 / 15.5, 12.0 / 15.2 |
| `write-heavy` at 150,000 a second | Thousands per CPU second | 14.3, 15.9, 16.1 | 22.0, 27.3, 23.9 |
| | Read p99, ms | 5.28, 4.55, 4.43 | 5.17, 5.20, 5.00 |
| | Write p50 / p99, ms | 11.0 / 19.3, 10.5 / 17.4, 10.5 / 20.2 | 14.5 / 19.0, 14.7 / 19.2, 14.4 / 19.4 |
| `writes-alone`, saturated | Thousands a second | 169, 196, 187 | 246, 265, 273 |
| | Thousands per CPU second | 7.7, 8.4, 8.1 | 11.3, 12.0, 12.5 |
| `lone-write` | p50, ms | 1.98, 1.95, 1.88 | 1.65, 1.62, 1.60 |

So the median write of a busy node takes 3.5 ms longer, and reads' p99 sits at its limit of 5 ms.

### A killed node, and a hot key

The same machine, `f1a3a4a` and 83c063c in turn, but only two runs each. The CPUs waited for their host 5% of the time in the first old run, and 0.5% or less in the others.

| | `f1a3a4a` | 83c063c | Aim |
|---|---|---|---|
| `kill`: the worst write, s | 1.08, 1.06 | 1.03, 1.13 | Under 1.3 |
| The worst second's read p99, ms | 78, 48 | 33, 31 | |
| Refusals during the failover | 22,095 and 24,585 `TRYAGAIN` | 12,944 and 39,007 `UNAVAILABLE` | |
| `hot-key`, 4 x 128 on loopback: share of the clean rate | 88%, 88% | 87%, 88% | **95%, missed** |
| Millions of hot reads a second | 3.5, 4.0 | 5.4, 5.4 | |

With five nodes every chain has the killed one, so this does not show whether other chains keep the limits. The runs with 1 ms between nodes did not start, since that machine has no `nft`.

Nothing was built for hot keys. Their 833 writes a second are too few for rounds, so each has its own syncs although the tail stands still.
Two things were tried later on a quiet machine, in one run each, where the unchanged build kept 89% with a write p99 of 15.1 ms.
A standstill of 14 ms kept 89% too, at 18.7 ms, so I was wrong to blame the pause between two. Rounds from 500 writes a second kept 92%, at 22.7 ms,
and would slow every other write of a lightly loaded node. Neither was kept.
With 1 ms between nodes, a round trip and the allowance for drift take 1.3 ms of each standstill of 10, so 90% needs a longer one (reasoned).

## What failed, or was not built

| | Found |
|---|---|
| Questions that wait for a round (4822c06) | 1.02 in one pair on an overloaded host; in a second pair that cluster collapsed. Every dirty read waits longer. Removed |
| Yielding the loop's thread to the log, for a lone write (4822c06) | No gain could be seen: 1.5 and 1.6 ms against 0.8 and 0.6, in memory on a noisy machine. Removed |
| Four variants at the peak, two clusters at once on 32 cores | The CPUs waited for the host 15% of the time. Two of eight results were lost to a slip in my script, and no cluster came near the limits |
| A second, dense copy of each chain's steady state (reasoned) | It would be the protocol written twice. After fetching ahead, all the logic is 12%, so it could gain under a tenth |
| Tails that commit on one beat for all chains, and promise so (reasoned) | It would spare about 60% of the questions, or 4% of a node, and cost each write another 2.5 ms |
| The head sends an entry to all members at once (reasoned) | A lone write gains nothing, since the mark still takes four hops after the head's sync |
| Leases | Their messages are packed and fetched ahead like the others. Receiving them fell from 2.6% to 2.0 |

## Where the time goes now

At 25,000 writes a second and two reads to a write, on the disk: clients' requests with the head's running 27%, applying and its fetching 13%, the chain's logic and codec about 16%,
packets between peers about 9%, the log 8%, Go's scheduler 6% and its monitor 1%. Most of the rest is the tables and the feed. No part is large enough to give 2.5 times.

A lone write takes 0.6 to 1.0 ms with its data in memory, so about half of it is the two syncs of five nodes on one disk. Halving it takes both a frame that is
[written twice](second-sync.md#the-options) and cheaper wake-ups.
