# An answer counts only if it is of use

## The problem

A member was healthy if it answered asks. Two faults let it do that and still stop its chain for good: [a region a lease away](bugs/leases_slow_region_stops_all.md),
and [a link that loses only large packets](bugs/leases_large_packets_stop_chains.md). The managers had [the same fault](bugs/ledger_leader_that_cannot_commit_keeps_lead.md) in their heartbeats.
Rule M10 turns both into silence, so M2, M6 and status need no change. Promises count as before, so no safety rests on it, and clean reads go on.

## Late answers

A promise lasts 31/32 of a lease from its ask, and the next is asked for an eighth later. So an answer that takes over 27/32 keeps no lease going, and no longer counts.

| Option | Why not, by reasoning |
|---|---|
| Store no round trip above a bound | Status and `picket init` need the true figure to name a lease |
| Only bound what distance excuses | At half a lease, a mate between 0.84 and 1.1 leases away is slow but never silent, and M6 takes out only a fifth of the machines |
| Only ignore late answers | A node at the edge would join on one lucky answer, and be removed at the next |

Both of the last two are used. Late answers are still measured.

## Jammed links

| Option | Why not, by reasoning |
|---|---|
| Each grant tells the bytes received on the other connection | This was the first plan. But a jammed connection is closed after 3 s, and small messages pass on the next, so the count keeps moving. The last release would not send it, either |
| Ask the kernel for retransmissions | It sees nothing behind a proxy or a tunnel's end, and the simulator cannot run it |
| Report a successor while entries do not commit | Every member would blame the next, and a slow disk would look the same |
| Pad every ask | 80 KiB a second for each pair of idle nodes, and it tests the wrong connection |

A probe is a `PairAsk` for a promise of no length, with an entry as ballast. Any node of format 9 answers it with no disk and no replica, so the wire has no new field.
Only a chain that has stood still for half a lease sends any. An idle cluster sends none, and nor does a busy one that commits at all.
The wait counts only beats in which the mate was heard, or a node that was paused would be held out after its return.

At first a probe went on the entries' connection, to test the very way that they take. That was a wrong guess: it waited behind them, so [a full network counted as a jam](bugs/pulse_queue_counts_as_jam.md).
It now has a connection of its own, to the same port. Putting it at the front of the queue was rejected by reasoning: it would still wait for the socket's buffer, and for a frame of up to 32 MiB.

## What the simulator showed

- The first story of a slow region failed in 19 of 150 seeds. Its model charged each decision of the managers three of the *longest* round trips, 4.8 s, though they commit without the slow region.
  Real processes at that distance resumed writes in 1.3 s. The story now slows the links and not the commits.
- If the slow region has most of a chain's members, because nodes were lost elsewhere, M2 keeps that region and removes the others. The chain takes writes. The story leaves that case out.
- Two seeds of the older part of that story then failed, 493 and 12747, with nobody silent or slow. The simulated disk gave a learner eight entries for each fetch, where a real one fills a message.
  At 240 ms that is 33 a second, and the clients of a short chain wrote as many. Between regions it now gives 24. The checks and their limits are as they were.

## Left open

- A node forgets its jammed links when it restarts. If only its own packets are lost, it can rejoin, and stop its chains for a few seconds once more.
- If every link loses large packets, no group of members is sound, and M2 shrinks a stalled chain as it would if they were all cut.
