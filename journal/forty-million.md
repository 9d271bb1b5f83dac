# Forty million players on 144 machines

Picket has carried [all 40 million of Tallow Arcade's players](#forty-million-players), with small saves, at their peak of 600,000 reads and 25,000 writes a second. It did so through restarts
and the loss of machines, of the managers' majority, and of power. No check found a lost, doubled or stale write.

| Aim | Measured | |
|---|---|---|
| The peak, with no error | 625,030 a second | met |
| p99 of 5 ms for reads and 25 ms for writes | 40 and 99 ms, where a bare echo took 14 | **missed** |
| A planned restart copies no replica, and fails no request | None, in five restarts | met |
| It keeps the latency limits | 47 and 88 ms, much as before it | **missed** |
| A machine's death costs writes at most 1.5 s | 1.3 and 1.1 s | met |
| Writes resume within 10 s of the managers' majority | 1.5 s | met |
| Every chain takes writes within 10 s of the restart after a power cut of all | 9.2 s | met, narrowly |
| Service is soon normal after that | Read p99 was over 6 s for three minutes | **missed** |
| No healthy node is quarantined | None was, even while loading | met |
| Clients that send as fast as they can get no error | 12 of 30 generators gave up while loading | **missed** |
| A hot key keeps 90% of its reads | 84% | **missed** |
| 60% of linear growth from 10 machines to 100 | 43%, on an earlier build | **missed** |
| 1,000 small machines | We asked for them once more, and none started. The most so far is [300](scaling.md#three-hundred-machines) | **not run** |

Everything is measured down to [Sizing](../docs/run/scaling.md#sizing-the-real-2-tb), and each figure is from one run of `677bd37`, built by `make build`, unless it says otherwise. The machines were
virtual, with 4 GiB a core, on shared hosts, and their packets went through a tunnel in user space that took about as much CPU as Picket.
Their speeds differed by two times and more. [The journal](scaling.md) has the runs of earlier builds, and what went wrong.

## Forty million players

144 machines of 3 cores and 12 GiB, in three zones, had one node each, with `--cache 8GiB --feed-size 256MiB`. Three more held the managers. Thirty made the load, with `--read-from near`.
Saves had 100 bytes in place of 10.5 KB. No delay was added between the zones, since the network's own round trip was already over 1 ms.

We left out eight machines that a short test showed to be slow. At the peak the hosts still took 2% of the median node's time, over 10% from 23 nodes, and 55% from one.

### Loading

Loading took 18 minutes, with no change of view and no quarantine. **But 12 of the 30 generators gave up,** each with only 99 to 525 of its 1.3 million players left. Their last writes had timed out again and again for a minute.
One head, on a machine that lost a quarter of its time, had nearly all of the queue. `231f74a` mends [the likely cause](scaling.md#loading-starved-some-clients), and has not been run at this size.

Those 12 were started again with a throw-away change: read every player, write what is missing, and go on as usual. So all 40 million were in the traffic and the ledgers, but those 12 ledgers could not have shown a write that was lost while loading.

### The peak

| 125 s | A second | p50 | p99 | p99.9 | Failed |
|---|--:|--:|--:|--:|--:|
| Reads | 600,019 | 4.7 ms | 40 ms | 77 ms | 0 |
| Writes | 25,011 | 21 ms | 99 ms | 167 ms | 0 |
| TCP echo to one node's machine: the median generator (the best, and the worst) | | 3.8 ms (1.2, 15) | 14 ms (4.9, 60) | | |

The nodes used 67 cores in all, or 108 µs an operation. Each had 3.7 GB of small keys. In the whole run none took more than 5.4 GiB of memory or 5.5 GiB of disk.

**A hot key** beside the peak took 48,100 writes a minute and kept 84% of its read rate (71 to 100% in six rounds): 382,000 reads a second against 457,000. Its writes had a p99 of 268 ms.
Every read was current, and the peak's own latency did not rise.

### Faults at that load

**All 30 ledgers were correct,** for 610 million operations and every player's data. The recording clients ran from before the loading to the end, and **their record of 5.9 million requests kept every promise that a record can speak to.**

![Throughput through the faults](scaling/faults.svg)

| Fault | What clients saw | Repair |
|---|---|---|
| Five nodes [restarted in turn](../docs/run/deploy.md#restart) | No request failed, and the slowest write took 0.38 s | Nothing was copied. All was well 18 to 42 s after each SIGTERM. A node loaded its keys at 4 to 10 s a GB |
| Two machines destroyed, a minute apart | No request failed, though about 2,300 were sent again each time. The slowest writes took 1.27 and 1.07 s | The first one's 14 chains waited 20 s for it, and had five members again after about 45 s |
| The moment, while the second one's 14 replicas were being copied: one manager killed, four more machines cut off from all but the clients, and the leader killed once it had logged 45 of their 56 removals | For 19 s, 65 chains refused writes, and 0.8% of reads failed. The generators dropped 1,669 writes unsent | **Every chain had taken a write 1.5 s after** one manager's restart. Within 5 s of their links' return the four had 54 of their places again; two had been copied elsewhere |
| Power cut of all nodes and managers, for 10 s | The median chain took a write 4.6 s after the restart, and the last after 9.2 s. **Requests went on failing for about a minute:** 1.2 million after those 9 s, nearly all of them reads that the generators dropped unsent | [See below](#after-the-power-cut) |

The recording clients write to a chain about once a second, so their times are upper bounds. Only the machines that were destroyed or cut off were ever quarantined.

### After the power cut

**Writes come back quickly, but reads stay slow until the slowest machines have loaded their keys.** That took longer than in [either earlier run](scaling.md#the-figures-of-earlier-builds).

| From the restart | Reads, p50 / p99 | Writes, p50 / p99 |
|---|---|---|
| 0.5 minutes | 24 ms / 17 s | 85 ms / 27 s |
| 1 | 15 ms / 22 s | 62 ms / 635 ms |
| 2 | 6 ms / 18 s | 37 ms / 389 ms |
| 3.25 | 5 ms / 99 ms, and 38 s at p99.9 | 25 ms / 212 ms |
| 4.75 | 5 ms / 54 ms, and 143 ms at p99.9 | 22 ms / 138 ms |

Each row covers the next 15 s. The slowest read took 65 s and the slowest write 60 s.

The median node loaded its keys in 86 s, or 23 s a GB. The quickest took 20 s, and the slowest 340 s. The slow ones had hardly any idle time, and [spent more on reads that missed than on loading](scaling.md#a-node-that-is-loading-falls-behind).
A node headed from none to six chains, where three is even, and that was put right only after seven minutes.

Since that run, a node that is loading [sends its reads to members that have loaded](warm-mates.md), and a cause of the uneven heads is mended. Both have been measured only on five nodes.

### The same on 15 machines

A rehearsal on `b0a410b` had a ninth of the players and the rate. Restarts failed no request, two deaths cost writes 1.0 s each, and writes resumed 1.4 s after the managers' majority.
After one power cut every chain took a write within 2.7 s. **After another, 18 of 45 chains waited 51 s,** for [a bug that is since mended](scaling.md#what-the-rehearsal-found).
Its ledgers were correct. **Its record failed two claims,** because disks filled after the deaths, and the recording clients then counted NOSPACE as a reply that must never come.

## The highest rate

This was last measured on `0738d75`. From 10 machines of one core to 100, the rate grew by [43% of linear](scaling.md#the-highest-rate-reading-in-ones-own-zone) with `--read-from near`, and by 38% without. With it, every read stayed in its zone.

**A client that talks to every node does not scale, and one that reads in its own zone does little better.** It has fewer requests for each node, so fewer share a packet, and on these machines packets set the rate.
**What does scale is a back end that talks to few nodes:** on `714fa3a`, with a few chains for each, that kept [96% of linear from 10 machines to 200](scaling.md#the-highest-rate).
So [keep each back end to a cell](../docs/run/placement.md#keeping-a-back-end-to-a-cell). On one machine, 48 nodes then took [1.2 times the packets](cells.md#clients) for an operation that 5 did, and 1.9 times otherwise.

## How it was run

It had 30 generators with `--players 40000000 --save-bytes 100 --hot-shift 10s`. Each began once it had loaded, had the default `--patience` of a minute, and was interrupted at the end.
`journal/scaling/plot.py journal/scaling/faults.csv` redraws the plot.
