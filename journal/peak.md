# The peak: two workers, on the beat, and the links first

**The decision.** A node carries the peak with two workers, and so keeps [the beat](loops.md). Its links go before its clients, a turn's questions share packets,
and a worker spins for a briefly held lock before it sleeps.

**The aim of twice the work of `f1a3a4a` is missed.** A node does 1.24 times as much. **With real saves, the reads' p99 was 5.2 ms in the one run made, which is over the limit.**

[A later entry](lone-leader.md) calls the second worker less often, and has newer figures.

## The problem, and how we knew

To bring the reads' p99 under 5 ms, the loop had been made to call helpers sooner. That cost a third of its work for each CPU second, which is far more than some wake-ups should.

A trial build read its settings from a file, so that one cluster could try a new set every 3 s. It also counted packets, sleeps and late beats. That showed three things:

- **The beat was mostly off at the peak.** The loop's tasks need 1.2 to 1.3 cores. Kept under 65% busy, that calls for three workers. The node gives itself four threads,
  and the beat needs two to spare. Without it the same load took 1.5 cores, so the crew stayed at three. Giving the node five threads brought part of the gain too.
- **Workers that met at a lock slept.** Go's `RWMutex` never spins, and a replica that was locked got its event by mail, on a new goroutine, 300 to 700 times a second.
- **A question waited behind all of the tail's clients,** and its answer behind all of the asker's.

The generator's own lag has a p99 of 1.8 to 2.3 ms in these runs, and counts in every latency. The generator was left as it is.

## What each change gained (measured)

Five clusters on a machine of 32 cores, at 625,000 a second with 20,000 players. Each figure is of 2 s, and each p99 is the worse second's. Every ledger was correct.
**The machine was not quiet:** it waited for its host for 4 to 10% of its CPU time. So differences of under 5%, or of 0.5 ms, mean little.

| Each on top of the last | Thousands per CPU second | Read p99, ms |
|---|---|---|
| *Two clusters:* before | 55.7, 57.9 | 11.2, 5.0 |
| Spinning at a shard or a replica. Mail fell to 100 a second or less | 61.8, 61.4 | 7.3, 4.5 |
| A turn's questions share packets. Peers got a tenth fewer | 62.2, 60.3 | 6.2, 7.0 |
| The links go first. The median fell by 0.1 to 0.2 ms | 63.4, 62.3 | 5.8, 4.3 |
| *Three others:* before | 58.3, 60.7, 62.3 | 4.5, 4.6, 5.6 |
| Those three changes | 60.7, 64.7, 65.3 | 4.5, 4.1, 6.3 |
| **Two workers, up to 80% busy** (the trial let a lone one reach 85%) | 70.3, 70.7, 68.6 | 4.2, 4.3, 5.0 |

The table from slots to chains also shrank from 32 KB to 3. Looking in it had been 1.1 to 1.3% of a profile. Its gain was not measured.

At 80,000 a second on five crowded cores, where one worker does, pairs showed no gain from any of this: 1.00 and 0.96 for all but the crew's size, with the first two failures below.

## Against the last release (measured)

A quiet machine of 32 cores, with a wait for its host of under 2% of its CPU time. The two builds ran in turn under the same generator, for 4 to 6 s each.
There were 20,000 players, or 10,000 with real saves. Every ledger was correct. `many-players` was not run.

| `bench/measure` | | `f1a3a4a` | 39468fa |
|---|---|---|---|
| `small-saves` | Thousands per CPU second | 55.1, 54.5, 52.8 | 68.6, 67.4, 66.1 |
| | Read p99, ms | 4.82, 4.95, 4.66 | 4.19, 4.27, 4.30 |
| | Write p99, ms | 13.9, 14.6, 13.7 | 14.3, 14.1, 14.7 |
| `real-saves`, once | Thousands per CPU second; p99s | 44.8; **6.42** and 17.7 | 56.3; **5.19** and 18.7 |
| `write-heavy` at 150,000 a second, once | The same | 14.1; **5.32** and 18.7 | 18.8; 3.50 and 16.1 |
| `thousand-clients-one-node`, once | Thousands of reads a second | | 475, [as before](loops.md#the-lock-again) |

On another quiet machine, the build before these changes had done 62,000 with a read p99 of 3.8 ms. So on a quiet host they may gain only 9%, and the beat may cost the p99 0.5 ms.

## What failed

| | Found |
|---|---|
| Running a patient connection only on the beat, even when its answer has come (112b1dd) | About a seventh fewer sends to clients, but 68.5, 71.3 and 69.4 against the last row above. A forwarded request could wait for another beat. Removed |
| Putting the watchdog off while tasks end, to spare 200 wake-ups a second (d744826) | Pairs of 1.00 and 1.00. **It also crashed a node:** a timer that is reset as it fires runs twice, and the second run found it gone. Removed |
| The links' time counted as the light tasks' | With a busy link and a heavy client, a light client never ran. The new test of the queues found it |
| A beat of 0.3 ms | 63.2, 67.1 and 68.0, and no clear gain in the p99 |
| A beat of 0.75 ms, and help only after 1.5 ms | 72.3 and 72.9, with p99s of 5.0 and 5.3 |
| A beat of 1 ms | 70.3 and 72.5, with 5.4 and 5.5 |
| Five threads, and three workers | 65.8, 67.1 and 66.9 |
| Waking a helper for 150 µs of work, and not 40 | 66.0, 69.7 and 71.9 |
| The log's goroutine sleeps in the kernel, and not in Go's scheduler | 66.2, 69.5 and 71.4, and it keeps a thread |
| A second loop for the links; rounds of 3.5 or 4 ms; a rarer collection | No verdict. They were tried on five earlier clusters, while the wait for the host was 15% of the CPU time or far more, and hardly any setting kept the limits |

**My wrong guesses** were that the collector, long turns or the beat's trials made the slowest reads. A node collects every few seconds. When the host is calm, the turns that
last over 1 ms overrun it by a few ms in each second together. And without trials the p99 was the same.

## Left

No design was built that keeps a key dirty for less time. A node has 2,000 to 7,000 dirty reads a second, and its packets to peers are about a tenth of it.
One worker would be cheaper than two, but the loop's work must first fall by a third. [The roofline](roofline.md#the-whole-node-at-the-peak) shows where that is.
