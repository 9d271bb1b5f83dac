# The peak again: a leader that mostly works alone, and a helper that stands by

**The decision.** On [the beat](loops.md), dirty reads and their questions go before other work. The slack that this gives the p99 is spent on
calling the helper less than half as often. The helper dozes on its own core, and steps in when the leader misses a beat. A node keeps six threads.

**At the peak a node does 1.13 to 1.2 times the work that it did, with a read p99 that is lower or the same. The aim of twice the work of `f1a3a4a` is still missed.**

All figures are from quiet machines of 32 cores, at 625,000 operations a second, and every ledger was correct. "Before" is f119db84.

## The problem, and how we knew

`many-players` had missed a limit in three runs of three. [Earlier trials](peak.md) showed that work could be bought with latency, but their noise hid any gain under 5%.

My first trial did no better. It gave 20 settings five seconds each, and its results ran from 68,700 to 93,500 per CPU second. But flushes and compactions come and go,
and they moved a setting by as much as most changes do. It credited the dozing helper and a fifth thread with 12%, which later trials put at 5% at most.

So the next three **drew every setting at random each 0.4 s,** on one cluster, and fitted each one's effect to 170 to 260 such spells. That shows what a change gains by itself.
No error was computed. Where two trials had the same change, they differ by up to 5 points. The code of all the trials is in 1493e858.

## What makes the p99 (measured)

A stock client's replies keep their order. 1.8% of reads are dirty, so many of its batches wait for another node, and **a stall of any one node stalls the reads of all five.**
The generator's own lag has a p99 of 1.6 to 1.9 ms, and counts too.

One trial asked the kernel about each task that took over 1.5 ms. This is 80 s of five nodes, which waited for their host for 0.9% of their CPU time.

| The worker's thread | Tasks | Their time, ms |
|---|--:|--:|
| **Lost its core to another thread,** although half of the cores were idle | 966 | 2,550 |
| Seemed to be another at the end: Go had preempted or parked the worker | 196 | 601 |
| Slept | 56 | 177 |
| Computed | 45 | 159 |
| Met a page fault | 23 | 74 |
| None of those, and so presumably waited for the host | 46 | 138 |

A trace of 5 s showed who took the core: another node's thread for 196 ms, one of the same node's for 124, and all others for 58. That kernel ticks every 4 ms,
and two threads on one core wait about that long for each other. So half of it comes of five nodes sharing a machine.

Collections coincided with under a tenth of those tasks' time, but with the three worst tenths of a second, in which a flush ran too. The longest waits for locks were for those of shards, replicas and links.

**The writes' p99 is the disk's.** In the tenths of a second with the most late writes, a group commit had taken 13 to 154 ms, mostly while Pebble flushed, and mostly in the first 25 s after the players were loaded.
Five traces of the device caught no stall over 17 ms, so the cause of the long ones is **not known.** Deleting tables discarded up to 260 MB at a time, which made hardly any write late.

## What each change gains by itself (measured)

In percent. The trials waited for their hosts for 2.6% (A), 0.9% (B) and 0.2% (C) of their CPU time. A and B had 300,000 players, and C 100,000.

| Kept | Trial | Work per CPU second | Read p99 |
|---|---|--:|--:|
| Beats on the time of day, so that a late one does not put off the next | A | 0 | -4.4 |
| A question leaves after the present task, and not after the beat's | B | +0.8 | -3.1 |
| A connection whose answer has come goes first | B | -0.6 | -2.2 |
| It sends the replies that were held up before it reads on | B | +0.6 | -2.2 |
| The helper dozes in the kernel | A, B | -1.2, +2.3 | -2.8, -2.6 |
| It looks for a missed beat every 0.5 ms, against every 5 | C | -0.9 | -7.3 |
| Six threads for four. Seven gave -2.0 and +4.2 in A, so this is in doubt | B | +3.2 | 0 |
| No help for merely having had no break, until 6 ms for 2. The code has 4 | A | +2.1 | +1.8 |
| A helper for 260 µs of waiting work, against 130. It was 40, and is 250 | B | +3.3 | +6.8 |

In B, the old settings did 68,700 with a p99 of 4.2 ms, and woke a helper 1,600 times a second. The spells with 260 µs did 78,200 at 4.5 ms, with 725 wake-ups, and each other change in half of them.
That is about 250 µs saved for each wake-up spared, where the wake-up itself costs 20. The rest is presumably cold caches, and the replicas' memory passing between two cores.

A client that waits for each reply pays nothing for this (reasoned): while one is in the queue, helpers are called as before. So they are off the beat, and once the load needs three workers.

## What failed, or cost too much

| | Trial | Work | Read p99 | |
|---|---|--:|--:|---|
| A helper for 500 µs of waiting work, against 250 | C | +8.5 | +14 | 91,500 at 4.6 ms, on the quietest host. Real saves have no room for it |
| For 900 µs | C | +12.4 | +29 | 96,100 at 5.2 ms |
| A beat of 1 ms; of 0.7 | A; B | +4.7; +0.4 | +10.5; +1.7 | |
| The loop flushes a link that has waited three beats, in place of rounds | A | +4.8 | +5.5 | The writes' p99 rose by 15% |
| Answers leave after the turn's other tasks | A, B | +4.6, -0.8 | +5.1, +1.5 | |
| No poll between a beat's tasks | A | +1.5 | 0 | Clients that wait for each reply would wait longer (reasoned) |
| The loop tells the replicas of a sync, in place of the log's goroutine | A | -1.9 | +4.3 | |
| Replies to writes wait for the beat | A | -2.6 | -1.9 | |
| Replies before a dirty read wait to share its packet | A | -0.3 | +7.3 | |
| Asking the kernel for slices of 0.1 ms; of 20 | C | +1.2; -0.5 | +0.4; +3.3 | Two spinning threads still took turns of 4 ms |

Three more were only in the first, noisy trial. A helper that takes only connections which read gave 83,500 at 5.0 ms. Links that wait for half a beat of 1 ms gave 86,800 at 5.3.
Reading a connection that only writes once in 2 ms gave 70,800, and cost each write 1.4 ms. The old settings had 69,600 at 5.4 there.

**My wrong guesses** were that fewer packets would pay, and that keeping the replicas on one thread would, by moving the syncs' events to the loop. A leader that is nearly saturated has no room for more work.

## Before and after (measured)

In turn, for 10 s after 3, while the disk was being traced. The host's wait was 2.6% for the third row, and under 0.8% for the others.
"After" also has [leases for pairs of nodes](pair-leases.md) and other work of its day. Leases and the measuring of sizes had been 4.4% of a node.

| | | Per CPU second | Read p50 / p99, ms | Write p50 / p99 |
|---|---|--:|---|---|
| `many-players`, 300,000 | Before | 62,500 | 1.49 / 4.31 | 11.4 / 18.5 |
| | After, twice | 72,700, 74,200 | 1.36 / 3.61, 1.40 / 3.75 | 11.7 / 17.4, 11.9 / 16.3 |
| `real-saves`, 20,000 | Before | 57,900 | 1.65 / 4.63 | 11.1 / 15.7 |
| | After | 65,300 | 1.56 / 4.60 | 11.3 / 15.8 |

So soon after loading, the nodes of `many-players` still compact, and write 220 to 330 MB a second.

Other loads ran **once each** on f119db84 and 87aa0ee0, in turn, with 20,000 players or fewer, for 2 to 4 s.

| | The host's wait | Before | After |
|---|---|---|---|
| `write-heavy` at 150,000: per CPU second; p99s in ms | 0.2%, 0.3% | 19,200; 3.4, 15.6 | 22,100; **4.0, 18.1** |
| `thousand-clients`, likewise | | 24,300; 3.9, 17.5 | 24,100; 3.7, 16.9 |
| `light`, likewise | | 2,600; 1.0, 5.2 | 2,800; 0.6, 3.6 |
| `reads-alone`: per CPU second | 1.7%, 3% | 434,000 | 422,000 |
| `writes-alone`: per CPU second; a second | | 12,600; 279,000 | 12,800; **261,000** |
| `lone-write`: the median, ms | | 1.74 | **2.03** |
| `small-saves`: per CPU second; p99s | 24%, 14% | 66,000; 4.95, 17.3 | 76,300; 4.4, 16.2 |
| A PING beside that, whose client waits for each: p50, p99 in µs | | 353, 1,990 | 343, 1,660 |
| `small-saves` with TLS | | 64,100; **32, 64** | 68,700; **6.6**, 19.5 |

So heavy writes pay for their gain with some latency. The lone write was then repeated three times in memory, on crowded cores.
It took 0.83, 0.92 and 0.91 ms before; 0.87, 0.92 and 0.92 after, with four threads; and 0.95, 0.94 and 0.94 with six.

## The zeros of a new log

Trial C as a whole missed the writes' limit, with a p99 of 36 ms. Its worst stalls came at 0.4, 3.8, 11.2 and 19.3 s, and a segment of the log lasts just under 4 s (reasoned).
Until a log has its full size, each new segment is filled with zeros, and all five nodes did that at once and at full speed.
The zeros are now spread over half the time that the last segment took to fill, and hurried once three quarters of the present one are used. **Its gain was not measured by itself,** and "after" above has it.
