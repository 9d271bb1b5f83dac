# One schedule for the exchange, the sync and the beat

**The decision.** The event loop runs a busy node's rounds, on the time of day. A round of 5 ms has one *exchange*: the replicas hear of the last sync, their marks
and the new entries leave in one packet for each peer, and the commits come straight back. The next sync begins a third into the round. Clients are read every 0.625 ms.

**Missed.** The prototype's beat of 2 ms does not fit Picket yet, and neither does one of 1.25: the reads' p99 passes 5 ms. A node's chains still have their locks.
A lone write on a real disk is hardly quicker. **The kept beat was chosen from the runs below, and was not itself timed on a quiet machine.**

## The problem

Rounds were paced by the log's goroutine, each node in its own phase. A member made a key dirty at its own sync, and its mark then waited for a round, and so did the commit.
At the peak a node had 4,400 to 6,800 dirty reads a second, and each costs a call, two packets and often two wake-ups. [The design](commit-and-aside.md) leaves the time of a mark to the node.

## How it was measured

Two series on a virtual machine of 32 cores that ran nothing else, but **two clusters at once**, on 16 cores each. Runs lasted 3 or 4 s, with 10,000 players and small saves. Every ledger was correct.
The second cluster's load changed from run to run, which moves a result by a tenth, so only large differences count. The knobs and the list of runs are in aaf8d54b and 35961198.

## The schedule by itself (measured)

"Before" is 8c6fdb7f, which has stars and the short path of reads. "After" has a beat of 1.67 ms. Latencies are the median and the p99, in ms.

| | Thousands per CPU second, before and after | Reads, before | After | Writes, before | After |
|---|---|---|---|---|---|
| The peak, three runs | 80, 87, 88; **95, 114, 119** | 1.5 / 3.7 to 8.7 | 1.9 / 5.6 to 6.3 | 9.6 / 15 | 10.8 / 18 |
| The same with TLS | 82; 108 | 1.5 / 4.8 | 1.9 / 4.8 | 8.2 / 13 | 10.6 / 16 |
| Two reads to a write, 150,000 a second | 20.4; 27.4 | 1.4 / 6.1 | 2.1 / 6.2 | 9.5 / 16 | 11.6 / 19 |
| 1,000 connections, put on the beat | 23.5; 29.1 | 1.6 / 4.7 | 2.1 / 5.3 | 9.6 / 15 | 10.8 / 19 |
| Reads alone, saturated | 600; 647 | 2.9 / 13 | 3.0 / 12 | | |
| Writes alone, saturated | 12.3; 14.4 | | | 38 / 413 | 48 / 318 |
| 32 callers who wait: 82,000 and 83,000 a second | 20.6; 21.4 | 0.26 / 0.9 | 0.26 / 1.4 | 1.2 / 9.5 | 1.1 / 8.7 |
| 1,000 callers who wait: 694,000 and **616,000** a second | 92; 113 | 0.9 / 3.2 | 1.0 / 4.2 | 7.7 / 11 | 9.4 / 16 |

Dirty reads fell to 1,300 to 2,900 a second. The 1,000 callers lose by the longer write, but 5061dc5b gave them only 595,000. A hot key has too few writes for rounds, and did not change.

## The options, at the peak (measured, three runs each)

| | Thousands per CPU second | Dirty reads a second | Read p99 | Median write |
|---|---|---|---|---|
| *First series.* Beat 2 ms, round 6 | 126, 132, 141 | 1,400 to 2,200 | 5.8, 6.4, 5.7 | 12.6 |
| Beat 2, round 4 | 124, 122, 123 | 1,600 to 2,300 | 5.7, 5.8, 5.8 | 9.1 |
| Beat 1.5, round 6 | 115, 124, 119 | 2,400 to 2,500 | 5.2, 5.2, 5.8 | 12.5 |
| Beat 1, round 5 | 102, 110, 111 | 1,700 to 2,300 | 4.0, 4.6, 4.2 | 10.4 |
| *Second series.* Beat 1.25, round 5; the second turn waits up to half a beat for the commits | 133, 117, 125 | 1,000 to 1,300 | 5.3, 5.5, 5.8 | 10.5 |
| It does not wait | 120, 113, 126 | 1,300 to 1,600 | 4.8, 4.4, 5.2 | 10.8 |
| The log gets no head start of 0.1 ms on that turn | 125, 101, 130 | 1,000 to 1,700 | 5.3, 5.1, 5.6 | 10.4 |
| Round 3.75 | 122, 105, 107 | 1,500 to 1,900 | 6.7, 6.2, 6.2 | 8.7 |
| **Marks at the sync** | 110, 109, 103 | 2,100 to 2,600 | 4.7, 4.9, 5.1 | 8.3 |

So marking on the common round is worth about a seventh, and costs a write 2 ms. With 1 ms between nodes (one run each, through a relay) it gave 93,000 against 88,000 for marks at the sync,
and reads of 5.1 / 11.9 ms against 5.8 / 12.8. 5061dc5b gave 76,000 and 6.7 / 15.5. All three had about 10,000 dirty reads a second, and a hot key kept 74% against 76%.
The tail's promise for a whole node was **not built**. It is what is left to try for such links.

**The run that set the beat** was `many-players` with 300,000 players, alone on that machine, in turn. The candidate had the beat of 1.25 ms and the waiting turn, and other work of its day.

| | Thousands per CPU second | Read median / p99 | Write median / p99 |
|---|---|---|---|
| 5061dc5b | 69, 75, 71 | 1.45 / 4.6, 4.5, 4.7 | 15 / 42, 115, 54 |
| 35961198 | 101, 89, 103 | 1.87 / **5.8, 7.3, 5.8** | 12.6 / 47, 698, 37 |

That disk stalled in every run, so neither build kept the writes' limit. The reads' limit is the schedule's to keep. The waiting turn costs about 0.7 ms of it, and each 0.5 ms of beat about 0.7.
Both were given back (reasoned: about 4.5 ms, for 5 to 10% of the CPU).

## What failed

| | Found |
|---|---|
| A turn that waits for the commits, and a head start for the log (35961198) | A fifth fewer dirty reads, no clear gain in CPU, and a worse p99 |
| The beat in place of [intervals](event-loop.md), for sparse connections (35961198) | 11% and 23% more work at 35,000 and 100,000 a second, but median reads of 1.15 and 1.46 ms against 0.79 and 0.87. With 1,000 connections the p99 was 5.95. On the kept beat it would batch less than intervals do |
| Putting the watchdog off while tasks end (aaf8d54b) | 200 fewer sleeps a second of 4,000, and no gain that could be told from noise, as [before](peak.md#what-failed) |

**My wrong guess** was that a long beat would keep the p99, as it does in the prototype. There a whole node takes a quarter of a core, so a turn and an exchange are short, and the exchange is over
before the next beat. Picket's loop still takes 0.7 to 1 core at the peak. Its exchange takes over 1 ms, so reads either queue behind it or find its keys dirty.

## Details (reasoned)

- **Links are open from the exchange until the sync begins.** An entry that is made then reaches every member's next sync, and a line's entries and marks pass all their hops in it.
- **A line hears of its sync at once.** Its keys are dirty for several hops anyway, and a later mark would only slow writes between regions.
- **A sync that misses its exchange is told at once,** since the other members' keys are dirty already.
- **A connection that only reads was known to be shared by its dirty reads,** which made it overlap its replies. With fewer of those, batches that vary in size count too.
- **A trial without the beat** now comes every third second, and two must fail in a row, since the burst after a stall looks like one that has.
  Both hold only while the load stays within a twentieth of that at which the beat last passed. Otherwise callers who took over from players kept its beat for 4 s.
- **A round is twice `--round`,** which thus still gives the rate of syncs that it gave before.
- **A lone writer is spared the trials of rounds.** With three hops it passes 1,000 writes a second on a quick disk, and would have lost a tenth of each second.

## A second reading, and faults (measured)

**One sync could go untold.** A late log can fit a sync between an exchange and the next sync's beat. If the rounds ended on that beat, its writes waited for another sync, which may be
the seal's, a second later. The last round now ends with an exchange. Reading found it, and `TestASyncInTheLastRoundIsTold` shows it.

These ran on real processes that shared four cores, with their data in memory. Every ledger was correct.

| Tried | Found |
|---|---|
| The schedule's clock stepped by 1 ms to 100 years, both ways, on some nodes or all; then two nodes stopped under load | The slowest write took 74 ms, on nodes of two threads. The drills' skew does not reach the schedule, so this took a patched build |
| A roll from e1856781 with unequal `--round`, then the upgrade, a pause of 0.4 s and a kill | The slowest write took 453 ms |
| Slow scripts, and a flood of reads, on a node of one thread | Another chain's writes had a p99 of 101 and 24 ms, against 92 and 26 for e1856781 |
| Lines against e1856781, at the peak's mix | 12 and 21% more work for the CPU, but a read's median of 5.9 ms against 3.2 and 5.1, on crowded cores |
| The same, with two to five reads to a write | **3 to 10% less work for the CPU,** and the median write 14 to 43% shorter. 64 callers who wait got 28 and 43% more done |
| A line's links held back all through the round | No gain. Most likely the commits, which never wait, carry the rest along |
| Three regions; and syncs of over 4 ms | The same CPU as e1856781, and shorter writes |

## What stands in the way

- **The loop's work.** Once it is under 0.4 of a core at the peak, it will [skip beats](#skipping-beats-while-turns-are-short) there too.
- **One owner with no locks was not built.** The loop now runs the writes, the peers' frames, the syncs' events and the applies, so one thread does them all while it is under 80% busy.
  At the peak it is not, and a lone owner [has lost three times](lone-leader.md) when it was saturated. So the mailbox, the crew, the count of threads and the intervals all stay.
- **A lone write** took 1.67, 1.51 and 1.55 ms against 1.64, 1.70 and 1.57 for 5061dc5b. In memory, on a busy machine, it took 0.7 against 1.2. So it waits for the two syncs on five logs of one disk, and not for hops.
- **Go's scheduler** made half of a node's 3,100 sleeps a second at 300,000 operations a second: the watchdog's timer, starting the log's goroutine, and the monitor thread.

## Skipping beats while turns are short

A node whose loop takes under 0.4 of a core skips every other beat, until that passes 0.5. It never skips the exchange's beat or the sync's, so a round has five beats in place of eight, and nodes that differ stay in step.
**The peak does not gain,** since its loop takes 0.7 to 1 core.

| Measured: `many-players` at 100,000 a second, all on four busy cores, three runs each in turn | Thousands per CPU second | Median read | Read p99 | Median write |
|---|---|---|---|---|
| Every beat | 66.4, 69.8, 66.7 | 0.83, 0.81, 0.84 | 6.0, 4.4, 6.7 | 8.1, 7.9, 8.1 |
| Skipping | 69.1, 71.9, 72.8 | 1.12, 1.09, 1.08 | 5.2, 5.4, 4.5 | 8.2, 8.1, 8.1 |

Those p99s are the crowded cores'. Merged with the other work of its day, it had read p99s of 18.0, 7.4 and 5.4 ms there, against 4.6 and 4.1 without either, so on crowded cores it may cost more.
These runs had 300,000 players at 200,000 a second, in turn on a virtual machine of 32 cores whose host was busy. The second build is a4e8176f with this change alone.

| | Thousands per CPU second | Median read | Read p99 | Write p99 | Slowest bare sync | Waited for the host, s |
|---|---|---|---|---|---|---|
| a4e8176f | 41.8, 46.2, 49.9 | 1.15, 1.30, 1.18 | 4.0, 5.6, 4.3 | 35, 74, 43 | 59, 117, 51 | 21, 39, 165 |
| Skipping | 59.6, **40.9**, 56.2 | 1.34, **3.10**, 1.34 | 3.7, **14.0**, 3.5 | **380, 252**, 30 | 147, 237, 31 | 6, 170, 9 |

The two good runs had the quieter host, so they overstate the gain. They do show that the reads' limit holds. The writes' p99 followed the disk's stalls.
Each build's run that waited longest for the host changed views, over 200 times. Every ledger was correct.

## A later sync

On [21 machines](twenty-one-machines.md#what-stands-in-the-way) a write took 18 ms where 6.3 would do. An entry had at most 1.9 ms to reach four members, and if it missed the sync at any it waited a whole round.

**Decision: the sync begins a round trip later, as far as 19 syncs in 20 then still end before the exchange.** A node takes the hop to be the median time from its exchange to the next marks that come. The links stay open until the sync.

| Measured: 50,000 operations a second, a round trip of 2.2 ms through a relay, four shared cores, data in memory. Three pairs in turn for each | Median write, ms | Write p99 | Read p99 | Thousands per CPU second |
|---|---|---|---|---|
| A third into the round | 13.6, 14.7, 14.4 | 22, 24, 24 | 6.0, 8.2, 7.1 | 32.4, 31.2, 31.2 |
| As late as the disk allows (b2ad241b) | 11.1, 11.3, 9.9 | 21, 21, 19 | 7.0, 6.5, 5.0 | 31.2, 31.0, 34.1 |
| A third into the round | 14.2, 14.1, 14.4 | 23, 24, 24 | 6.8, 7.5, 7.3 | 31.1, 30.7, 30.8 |
| **Later by the round trip** | 10.6, 10.7, 10.5 | 21, 20, 22 | 7.3, 6.3, 6.3 | 30.6, 30.8, 31.1 |

With no delay, the latest sync gained 0.2 to 0.5 ms at the same CPU. But there `TestABusyNodeTellsOfEachSyncOnTheNextRound` showed that it sends up to half as many packets again for connections that mix reads and writes, so it lost.
**Not measured:** separate machines, or a real disk. One whose syncs often take over 2.5 ms gains nothing, and neither does a node with too few writes for rounds.

## System calls that carry nothing (measured)

This is one node of five, at 150,000 operations a second in all, on four shared cores with its data in memory, before beats were skipped. It switched threads 18 times a round.

| | In a round of 5 ms | Share of the CPU | |
|---|--:|--:|---|
| Reading and writing sockets | 25 and 27 | 14% for those in the loop | |
| `epoll_pwait` | 37, of which 24 found nothing | 1.7% | Dropping the poll before each sleep would save 7 of them, or about 0.2% (reasoned) |
| `clock_gettime`, for the lease's clock | 39 | 1.1% | Go offers no way to the vDSO for that clock |
| `ppoll` | 7 | 3.5% | Half end with input. `epoll_pwait2` would merge it with the next poll, but not spare the sleep |
| `futex`, and the monitor's `nanosleep` | 7 and 2.5 | 5% with Go's scheduler | |

So the empty calls are many and cheap, and none was removed. What costs is each packet and each sleep, and only a longer beat makes those fewer.

With 1,000 connections, a packet each way for every request is a third of the CPU. Four claims that each read of a socket looked at, all out of the cache, were 1.9% of that profile, and are now skipped.
In turn that gave 24,500, 24,000 and 26,300 operations per CPU second against 24,200, 24,700 and 24,500, which is within the noise. **The aim of 1.6 times `e1856781` is still missed.**

## Skipped beats, tested by someone else

The worse p99 on crowded cores did not show again. Five nodes and their load of 100,000 operations a second shared four cores of a busy machine, for 8 s a run, in alternating pairs.

| | Reads' p99, ms | Cores of the servers |
|---|---|---|
| a4e8176f | 4.4, 2.6, 3.9 | 1.63, 1.55, 1.68 |
| 494e3bfb, which has skipped beats among many other changes | 2.9, 2.5, 3.8 | 1.33, 1.29, 1.54 |

The p99 of the median second was no better: 2.3, 2.5 and 4.0 ms before, and 3.0, 2.5 and 3.8 after.
