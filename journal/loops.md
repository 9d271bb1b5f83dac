# One queue, a crew that follows the load, and a beat

**The decision:** the loop keeps its one queue. Its helpers are called by measured load and rest in between, and it polls without its lock.
Clients that keep sending while they are owed replies are polled every 0.5 ms.

With 1,000 connections, one node's highest rate is [4.3 times the old](#the-lock-again), against an aim of 3.
**The other aim is missed:** their mix does 1.35 times the work for each CPU second, against 1.5.

## The problem

One node served 130,000 unpipelined reads a second at most, on under 3 of its 11 cores. At the peak, the scheduler and the packets were a quarter of a node. Reading the code showed why:

- The loop's lock was held through every `epoll_wait`, so the other workers parked on it.
- A helper was a new goroutine. It came after 0.5 ms of work, and ended the first time that the queue was empty.
  So a node that was half busy called helpers all the time, and a saturated one kept losing them.
- Every packet woke the loop, and every dirty read sent a packet of its own.

## A loop for each core, or one queue (reasoned)

A loop for each core shares nothing. But a node's load is often ten busy connections and four links, which would have to be balanced between loops by
measurement, and a light client would wait behind whichever heavy one shared its loop. One queue needs no balancing, and keeps [fair shares](fair-shares.md) as they are.
So I mended the queue first. The other design was not built.

`crew` measures the workers' busy time every 10 ms. The leader works alone up to 70%, and a larger crew is kept under 65% (since changed [once](peak.md) and [again](lone-leader.md)). Within the crew, a helper is
woken once the waiting tasks' last runs add up to 40 µs for each busy worker. Beyond it, one joins after 0.5 ms without a break.

Polling without the lock means that a descriptor may be closed and reused before its event is looked at. So events name their sockets by serial numbers.

## Who may wait

A fixed cadence would cut a client that waits for each reply from 14,000 requests a second to 1,300. Two rules prevent that:

1. **A connection must show that it is patient,** by sending again and again while it is owed replies. It then moves to another epoll instance. All others are served at once.
2. **A trial.** A patient connection may carry just a few callers who each wait. For 25 ms in each second the loop does the opposite of what it has chosen,
   and it keeps the beat only if that brings nine tenths of the requests. Such callers lose up to 2.5% to the trials.

The trial judges a node's patient connections together. So a few multiplexed callers amid much independent traffic do wait for the beat.

**What failed.** The first governor dropped the beat for just one window when the traffic fell away, so a lone caller was on the beat half of the time. Its test found that.

## What each part gains (measured)

Five nodes and the load on five cores of a busy machine, at 180,000 a second, in turn. The p99s were the machine's, and are left out.
In these builds the peers' links kept the beat too, and questions left once a turn, unless a waiting client was about.

| | Thousands per CPU second | Median read, ms | Median write, ms |
|---|---|---|---|
| Resting helpers, called after 0.5 ms | 68.1, 66.4 | 0.9, 1.2 | 10.3, 11.2 |
| Called after 2 ms | 67.4, 69.0 | 1.2, 1.3 | 11.5, 11.7 |
| And a beat of 0.5 ms | 70.7, 70.2 | 1.4, 1.7 | 11.5, 12.3 |
| A beat of 1 ms | 71.8, 85.2 | 2.1, 1.5 | 13.2, 11.9 |
| The same, but links are served at once | 72.1, 76.5 | 1.4, 1.2 | 10.7, 10.4 |

Side by side, at 70,000 a second each, a beat of 0.75 ms gave **1.21** times the work of none, and the links' part of that was 1.13.
A node at the peak sleeps less, so it gains less.

**My wrong guess** was that 0.75 ms would fit the limit. On a quiet machine of 32 cores, at the peak, reads then had a p99 of 4.75, 4.95 and 5.30 ms,
against 4.4, 4.6 and 5.6 for `f1a3a4a`, and a median of 2.4 against 1.4. A dirty read waits for up to four beats, and the replies behind it wait too.
So latency was bought back with CPU, in three steps. These are runs of 5 s in turn on that kind of machine, at the peak with 20,000 players.
The machine waited for its host for 1% of its CPU time or less in the first two of each, and for 1.3 to 2.4% in the third.

| | Thousands per CPU second | Read p99, ms | Median read, ms |
|---|---|---|---|
| `f1a3a4a` | 50.6, 53.3, 52.5 | 5.3, 4.7, 4.8 | 1.6, 1.5, 1.5 |
| A beat of 0.5 ms; the leader alone up to 90%, and help after 1 ms (`21c528d`) | 75.0, 76.0, 69.1 | 5.0, 5.1, 5.7 | 2.2, 2.2, 2.3 |
| Alone up to 70%, and help after 0.5 ms | 64.7, 64.0, 67.2 | 4.4, 4.3, 4.3 | 1.5, 1.5, 1.7 |
| And links outside the beat (**kept**) | 60.6, 63.7, 58.2 | 4.1, 3.5, 5.2 | 1.3, 1.2, 1.7 |

The last has the most room when the host is quiet, and only with it does a waiting client never wait for another node's beat.
The beat of 0.75 ms (`a517ac1`) had done 88,000 to 96,000, against 52,000 to 60,000 for `f1a3a4a`.

| On that machine, one run each, with `21c528d` | `f1a3a4a` | New |
|---|--:|--:|
| `thousand-clients`: per CPU second | 18,000 | 24,300 |
| Its p99 of reads and of writes, ms | 4.1, 15.5 | 4.1, 24.0 |
| `thousand-clients-one-node`: reads a second | 102,000 | 156,000 |
| The cores that it used, of 11 | 3.3 | 4.3 |

| On five busy cores, against `f1a3a4a`, with the beat of 0.75 ms; one run each | Old | New |
|---|--:|--:|
| 32 callers who wait, on shared connections: operations a second | 146,000 | 154,000 |
| TLS at 60,000 a second, side by side: per CPU second | 33,700 | 46,600 |
| `light`, side by side: per CPU second | 3,260 | 2,980 |
| `light`: the median read, ms | 0.16 | 0.16 |

`drill greedy` and `drill overload` passed on five cores, where they do not insist on their time limits.

## The lock again

The lock was only 2% of a saturated node's profile, and I took it for mended. But a profile does not show sleep, and that node used 4.3 cores of 11.
A worker still looked up 256 sockets under the lock, for long enough that the others would go to sleep, to be woken one by one (reasoned).
Now it does that outside the lock, and a worker tries the lock for some microseconds before it sleeps.

On two cores, one run each, `thousand-clients-one-node` went from 85,000 reads a second on 1.2 cores to 122,000 on 1.9. That includes calling helpers sooner.
These runs are in turn on a quiet machine of 32 cores, where the node had 11:

| | Thousands of reads a second | Thousands per CPU second | p99, ms |
|---|---|---|---|
| `f1a3a4a` | 112, 109, 106 | 32.8, 33.2, 32.1 | 11.3, 11.9, 12.1 |
| `e80ae45` | 464, 470, 459 | 45.1, 45.9, 45.0 | 3.1, 3.4, 3.4 |

At the peak, `e80ae45` did 62,700, 62,200 and 61,500 per CPU second, with p99s of 3.7 to 3.8 ms for reads and about 14 for writes.

## Left

With 1,000 connections, the kernel is 59% of a node, and sending the replies is 26% by itself. On loopback that includes delivering the packet and waking the client.
Sending a turn's replies back to back might spare some of those wake-ups. It was not tried.

## Independent testing

**Putting the watchdog off crashed a node,** in a build with the race detector (d744826). A timer that is reset just as it fires
calls its function twice. By my reading, the first call found the loop idle and dropped the timer, and the second used it. 5e0e41f took the change out again.

`TestHotKey` once lost members on overloaded cores. The build from before this work does so too. Each passed on five shared cores and on two, and both failed when they ran at once on the same two.

A client that waits for each reply had these medians, in µs. The load was 50,000 pipelined requests a second, 2,000 of them writes, on chains of three.
It is one run of each, on five cores of a busy machine.

| | Before this work | After |
|---|--:|--:|
| A read, with no load | 73 | 68 |
| A read, beside the load | 66 to 72 | 79 to 95 |
| A forwarded read, beside the load | 283 to 303 | 326 to 407 |
| A write, with no load | 691 | 628 |
| A write, beside the load | 3,300 | **8,700** |
| A write, in the 0.4 s after the load | 716 | **4,900** |

The last two are the price of [a sync in every other round](second-sync.md), and of [batching that outlasts a stall](write-path.md) (reasoned).
At 25,000 operations a second with TLS, side by side, the median write took 8.5 ms against 2.5, for 1.3 times the work per CPU second.

A link that forwards requests can turn patient, so a waiting client's forwarded request may wait for another node's beat after all (reasoned). Keeping such links off the beat showed no gain above, so they were left as they are.
