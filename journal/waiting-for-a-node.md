# Waiting for a node

**Decision.** A chain that has lost one member of five keeps its place for as long as copying the replicas of all absent nodes would take, up to five
minutes (C6). The node then fetches what it missed from the others' logs, or from their change feeds where the logs do not reach back.
Heads and tails are evened out afterwards, one chain at a time, once no node has come or gone for a minute.

## The problem

A place was kept for four leases, whatever the size. On six real machines a node was down for 10 s, and nearly all of its 333 replicas were copied away
and then copied back, through over 2,000 views. Reading the code showed three more ways to the same copies, which a longer wait alone would have left:

- A learner that was not taking a snapshot was overdue after ten leases. Loading 25 GB of keys takes minutes.
- A node that had just reported, and was not yet a learner, counted as empty. So the balancer moved other chains to it.
- The log is 1 GiB. A chain writes about 80 KB a second at the peak, so with 333 replicas it reaches back 40 s.

## How long to wait (reasoned)

This is renting or buying: waiting as long as the purchase would take is at worst twice as bad as knowing the future.

| The price of replacing | 95 replicas of 5 GB, on 21 machines | One replica of 5 GB | |
|---|--:|--:|---|
| Fixed, five minutes | 5 min | 5 min | leaves a chain of megabytes short for minutes, to save a second's copying |
| The bytes, shared among all nodes | 2 min | 24 s | leaves out the copying back, which all goes into the one node |
| **The bytes, at one node's copy rate** | 38 min, so 5 | 24 s | chosen |

Each node reports one figure, the copy time of its average replica. The members that remain speak for the absent one, so a new leader needs no memory of it.
The figure has three bits, because a report is sent again in full whenever any of it changes.

A node that stops on request could have been given the whole five minutes. We kept one rule: nothing tells a restart from a machine that is switched off.

A chain of three does not wait beyond the four leases that it always had. Those remain for all sizes, since without them each stall of two nodes would start copies.

## Where the missed entries come from (reasoned)

| | Memory | Each start | |
|---|---|---|---|
| A log of five minutes, 10 GB | a place in the index for each of 7.5 million entries | reads all of it | |
| Holding the log only while a chain is short | the same, at the worst moment | the same, and a rolling restart starts nodes just then | |
| **The change feed** | 130 bytes for each 64 KiB | reads its index | chosen |

The feed already had every applied entry, with a checksum and its position. It grows from 1 GiB to at most 16 while a chain of its node is short, and shrinks by 128 MiB a second.
The price is that a node with `--feed-retention 0`, or a small `--feed-size`, has only its log to offer.

To see the feed at work on real processes, we built them with a log of 512 KiB. `TestARestartCopiesNoReplica` passed. With the feed left out as well, it failed: two chains never got their node back in time.

## Measured, on the planner's idealized nodes

| 400 chains | Views |
|---|--:|
| Six nodes are each away for 10 s | 4,000: each replica leaves once and joins once |
| Evening out heads and tails after that | about 830, at 15 a second |

We first slowed the evening out for every cluster. The drill of the moment waits for rest before each scene, and at 128 chains those waits grew to 20 or 30 s.
So the slow pace now begins at the size where waiting does.

## What it costs

Chains that lack one member of a dead node are repaired later. In the `repair` drill they waited 24 s for their first copy, and those that lacked two 5 s.

A member can only join at the end (V2). So when every node has restarted, the first to do so heads all of its chains and the last is their tail:
333 of 400 on six nodes, until the minute of calm has passed. Evening out between restarts would avoid that, at about 570 more views for each.

## After the run on 135 machines

**Four machines were cut off for 27 s, and about 50 replicas were copied.** Each was waited for as if it were the only one, which was 20 s. The price of replacing is now that of all the absent nodes, which would have been 80 s.
Machines that go together are also likelier to be behind one switch than dead. The cost is that a chain which lacks one of two dead nodes waits twice as long; those that lack both do not wait.

**Evening out began too soon.** Only heads and tails waited for calm, and for as little as 4 s. Replicas did not wait at all, so a node that had been quarantined three times in 100 s was refilled each time.
Now all three wait a minute, and a released node waits a minute more for each strike, doubling. Reordering takes one chain at a time, which is about 8 views a second.
A cluster whose nodes can be copied in four leases is still evened out at once: it costs little there, and the drills wait for it.
