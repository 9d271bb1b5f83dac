# What separate machines showed

[docs/scaling.md](../docs/scaling.md) has the results. This is what changed on the way, and what is still open. Each figure is one run.

## A slow node is the emptiest node

The first ten machines had two cores each and up to 45% of their time stolen. At 10,000 operations/s, writes took over a
second, and the leader logged 1,152 moves of replicas in two minutes, against some 300 removals for slowness.

Each chain shunned a slow node for itself. Once all its chains had thrown it out, nobody blamed it, and it held the least, so
balancing filled it from the other chains. The copies made it slower still.

| Two of 20 nodes slow for a minute (`internal/plan/testdata/slow`) | Views |
|---|--:|
| Each chain shuns for itself | 936 |
| **A node that any chain has lately shunned takes no move, and is the last choice for a repair** (`65b159c`) | 39 |

It may still take a repair, because a slow fifth replica is better than none.

With the faster store those small machines were still saturated by the recording clients. They kept every promise through four power cuts, but
needed up to 13 s after a restart, and were still removing slow members a minute later. The reported runs are on six cores.

## Witnesses

Cutting the power of five machines in ten stopped 385 chains, where I expected the 15 that had no survivor. The five held a manager and
half the witnesses, so M3 froze membership, as it says it will. That showed a worse case, by reading and not by a run: witnesses were chosen
in the order of their names, and names often begin with a zone. One zone could hold all 15, and its loss would freeze the cluster.
They are now dealt to the zones in turn (`b1364bb`).

## Healthy nodes are removed, and the network is why

I first suspected our own pauses. So each machine ran a UDP echo to its neighbour, 25 times a second, that shares nothing with Picket.

| Echo fell silent | Removed at that time |
|---|---|
| Ten machines, from the 8th to the 9th: 1.9, 0.9 and 1.0 s | About 190 replicas each time, most of them on those two |
| A hundred, from the 24th to the 25th: 0.5 and 1.0 s | 7 replicas on the 25th, and 3 elsewhere |

The other ten removals of the five minutes had no such witness, but the echo watched one link in a hundred. The watcher itself never paused for 0.3 s.

Reasoned, not built: wait longer when the manager still hears the accused. A chain takes no writes while a link is stalled, so that would lengthen
every real partition to save a removal that heals in a second or two. The lease already sets this trade, and I left it there.
With 3 s, nodes that were stopped for 1 s stayed and those stopped for 2 s went. The ten machines' stall of 1.9 s would thus still have cost removals.

## The read limit

Reads missed 5 ms at p99 by 2.7 ms. On one machine at peak, `perf` gave Picket's own code 4.7% of the cores, its system calls 8.3%, the tunnel
9.2% and kernel workers about 7%. The echo alone has a p99 of 5.8 ms. No change to the store could meet the limit there, so I made none.

## Scaling at 43% of linear: one cause shown, one open

I expected CPU to set the limit at every size. At 98 machines the nodes used half the CPU a machine that they did at 10. There were two suspects.

**Batching fades as connections grow.** Shown twice, with [generators that own some chains](../docs/scaling.md#why-the-rate-bends): 2.4 times the rate on fixed cores, and
1.6 times on 25 machines. It also explains the idle-looking nodes. On one-core machines at their limit, Picket had 17% of a server's core, the tunnel 20%
and the kernel most of the rest that was used. Stolen time on the generators rose from 2% to 28% with the load, so part of it is probably the host's work on our own packets.

**A closed loop piles up at the slowest machine.** Not shown. On one machine I stopped one node of 80 for 80 ms in every 100, and then for 200 ms in every 203.
The median of six runs was 71,000 operations/s, against 64,000 without; with own chains, 142,000 against 153,000. That is all within the noise. Most likely a node
with an eightieth of the load catches up in the moments that it gets, so this was a poor model of a slow machine. On 20 real ones the busiest was full while the median was a third idle,
which fits the suspicion but does not test it.

Still to run, on 100 machines: own chains against all, an open loop at rising rates, one large node a machine against 20 small ones, and ten
separate clusters of ten side by side, which would show what the hosts themselves allow.

## The runs that could not be made

Requests for 1,000 machines, and later for 924, 500, 124 and 52, all failed to start any. Only a rehearsal on 29 ran, just before the last four. So nothing above
154 machines is measured, and the 100-machine figures are still those of `4260dfe` and `f14eebd`.

The rehearsal leaves two warnings for that run, both extrapolated. With 50 nodes the leading manager moved about 500 packets a second, so with 2,000 it may need more than a one-core machine's tunnel
carries, which was about 20,000. And a one-core generator is about half busy at 3,000 operations/s, so the peak needs at least 200 of them.

## Smaller things

- The first store reserved 71 MB of disk for an empty node, so 400 nodes filled an 8 GB disk. The log that replaced it starts at 256 KB.
- The leader logs a view before the nodes hear of it. Killed at its 45th, it had told only 25 chains. That gave the moment a third kind of chain,
  whose new view only the dead leader knew to be committed.
- The first run of the moment on 100 machines had no load but the recording clients, because the generators missed `--start-at` and rightly refused to run.
