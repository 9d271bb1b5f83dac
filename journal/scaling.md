# What separate machines showed

**Decision.** Run a few large nodes, in three zones, and have each client read in its own. On separate machines the limit is packets and the slowest machine,
and not the store's CPU, so many small nodes cost more and answer later. [docs/run/scaling.md](../docs/run/scaling.md) has the results of the present build.

This page has what [the latest run](#the-third-run-at-full-size) taught us, then [the second](#the-second-run-at-full-size) and [the earlier ones](#what-the-earlier-runs-taught), and last
[their figures](#the-figures-of-earlier-builds). Each figure is one run.

## The third run at full size

### What the rehearsal found

The second run had been spoilt by things that a small one would have shown. So this time 15 machines first took the same load for each node, and the same faults, on `b0a410b`.

- **A node with a nearly full disk took 49 s to start.** It walked all its tables in search of unused blob files, though it had no blob file at all. After a power cut its 18 chains waited for it. `03bc08a` skips the walk then; a node that has blob files still makes it.
- **Repair fills nodes to their reserve.** After two deaths and a cut-off of 29 s, nodes had 18 or 19 replicas in place of 15, and some refused writes for half a minute, while the one that had returned held five. Placement does not know of free space. That is still so, and the full run had 144 nodes in place of 135 to stay clear of it.
- **The recording clients did not know NOSPACE.** All 4,867 replies that the check called undocumented were that one. It also counted 479 transfers' outcomes as changed, which is the number of their replies that were classed as unexpected. They now take it for an attempt without effect, and check that it had none. It still fails a run, under a claim of its own, since a record cannot tell whether a disk was really full.

**The rehearsal did not find the next fault.** It had a tenth of the connections, and no machine as slow as the slowest of 144.

### Loading starved some clients

The generators were impatient this time, and gave up on a connection after 2 s. The collapse of the second run did not return: the cluster loaded 270,000 keys a second on average, where that one had fallen to 50,000.

But the open writes still gather at the slowest head. When we looked, it had 4.6 MB queued, and no other node had a tenth of that. It had only 220 connections, so it was not working for closed ones. Its mean write had taken 0.8 s, and it had answered TRYAGAIN 191,000 times, for reasons that we did not record. That counter turned out to include the dropped requests of closed connections, and no longer does.
Most generators got through, and 12 got none of their last writes through for a minute.

The likely cause is that each connection's turn at the window was 64 KiB, so that a round of 220 took longer than a client's 2 s, and a client that connected again went to the back. A test on one machine reproduced that, and `231f74a` mends it. We did not confirm it on these machines.

A generator that gives up takes its ledger with it, and the disks had no room for fresh players. What a player starts with follows from the seed, so a throw-away generator read its 1.3 million players back, in one to two minutes, and wrote the few that were incomplete.

### A node that is loading falls behind

We expected the [work on cold starts](cold-start.md) to make the power cut mild. It did bring the last chain's first write from 32 s to 9 s, and no node headed more than six chains once all were writable. But it left reads worse:

| After a power cut of all, at the peak | Second run | Third run |
|---|--:|--:|
| Players in the traffic | 5.1 million | 40 million |
| The last chain's first write | 32 s | 9.2 s |
| Read p99 was over 5 s for | 20 s | 190 s |
| The slowest write | 77 s | 60 s |
| Loading, the median node | 79 s | 86 s |
| The last node | 146 s | 340 s |

The runs differ in more than the build. With eight times the players in the traffic, more reads miss (reasoned). The first run had them all too, and was back to normal in 45 s, but on machines of 5 cores.

After 160 s, 18 nodes were still loading. They headed three to six chains, and their machines were 8 to 21% idle. Five of the slowest were profiled. Each got 1.1 cores of its machine's three, and **reads and writes that missed the cache took 40% of that, and the loader 18%.**
So the further a node is behind, the less it has for catching up. Clients that read in their own zone went on sending to it, though their reads took 20 s and another zone would have answered at once.

Reasoned, and not tried: a client could leave a near replica that is far slower than a distant one, or a node could give its loader a fixed share. On machines with cores to spare, neither may matter.

### Still open after the third run

- The slow reads above, and placement that ignores free space.
- **Heads are evened out only after a minute of calm.** Two nodes were each dropped from a chain just after the cut, and rejoined it only after 2.5 and 4 minutes. Evening out began about 100 s after that.
- **0.8% of reads failed during the moment,** against 0.1% in the second run. The four machines that were cut off held 2.8% of the replicas. We did not look into which reads failed.
- **The limit for reads has never been met on separate machines.** On these, most bare echoes missed it too.

## The second run at full size

### Loading collapsed, and we blamed the packets

On `218be44` the loading of 40 million players was slow, and we took the network for the cause, as it had been before. But the machines were 60% idle, all but one.

The generators keep 123,000 writes open in all, and these gather at the slowest head, whose host took a quarter of its time. A connection there waited over 2 s for a reply, so its client closed it and sent
everything again. The node went on with the writes of the closed connections. It had 1,977 connections where 240 were in use, and ran 6,500 requests a second to add 480 keys.
Request IDs made the repeats harmless, but the queue never shrank.

| Keys loaded a second, by 135 nodes | |
|---|--:|
| Clients give up on a silent connection after 2 s (`218be44`) | 40,000 to 50,000 |
| They wait for 2 minutes, and so never repeat (`72e39ba`) | 570,000 at first, and 360,000 after three minutes |

The cause was that each connection might have 16 KiB of writes under way, with no bound on the sum. They now share one allowance (`3ba0f3b`). **That mend has not been tried on this load with impatient clients.**
We did not wait for that mend: the run began again from empty, with a throw-away generator that is patient while it loads and checks. At the peak it kept the 2 s.

The slowest head still set the pace, with waits of up to 28 s there, and the rate fell to 200,000 keys a second.

### The disks were too small

We sized them by the earlier run, and forgot the reserve, which is 3.2 GB of an 8 GiB disk. At 276 million keys 25 nodes refused writes, as they should, and `picket status` said why.
The generator takes NOSPACE for a wrong answer, so 28 that were still loading gave up. There was no time to load again, and [the results](#the-second-runs-figures) say what that cost.

### A power cut leaves the heads uneven

Nodes start seconds apart. Chains go on with the members that are up, and the others join at the tail. After the first cut a node headed from 0 to 14 chains, where three is even; that was put right within about two minutes.

After the second, at the peak, one node headed 11 chains while it loaded its keys. The slowest writes of the two generators that we looked at had waited there for about 70 s, over 110 attempts.
Clients that time out send again, and that node ran 2,800 writes a second where its share was about 700. So this looks like the collapse above in a milder form, although that build had the mend (reasoned, not confirmed).

### Still open after the second run

- **The uneven heads** above. Waiting a few seconds more for all members after a power cut, or moving heads off a node that is loading, might help. Neither was tried.
- **A slow node is filled again.** One was quarantined three times in 100 s. Between them, balancing gave it whole copies of other chains.
- **A short cut-off costs copies.** Four machines were cut off for 27 s, of which the managers had no majority for 16. About 50 replicas were copied, many of them only to even things out again.
- **A chain is not ordered by zone.** 3.2 of its four links cross zones, where two would do. That would save about a third of the traffic of replication (reasoned).
- **A restart fails a few reads** of a client that does not retry them, as the generator does not.
- **On five machines, one slow machine got its peers quarantined.** While `many-players` loaded, one had a quarter of its time stolen. Of seven quarantines, five fell on other nodes, for their link to it. With the evening out, that made 8,200 views.

A request for 1,000 machines, for 2,000 nodes and 200 generators, failed after 20 minutes with none started. We did not ask again.

## What the earlier runs taught

What these pages call open was so at the time. Restarts and cold starts have been [taken up since](cold-start.md).

### A slow node is the emptiest node

The first ten machines had two cores each and up to 45% of their time stolen. At 10,000 operations/s, writes took over a
second, and the leader logged 1,152 moves of replicas in two minutes, against some 300 removals for slowness.

Each chain shunned a slow node for itself. Once all its chains had thrown it out, nobody blamed it, and it held the least, so
balancing filled it from the other chains. The copies made it slower still.

| Two of 20 nodes slow for a minute (`internal/protocol/plan/testdata/slow`) | Views |
|---|--:|
| Each chain shuns for itself | 936 |
| **A node that any chain has lately shunned takes no move, and is the last choice for a repair** (`65b159c`) | 39 |

It may still take a repair, because a slow fifth replica is better than none.

With the faster store those small machines were still saturated by the recording clients. They kept every promise through four power cuts, but
needed up to 13 s after a restart, and were still removing slow members a minute later. The reported runs are on six cores.

### Witnesses

Cutting the power of five machines in ten stopped 385 chains, where I expected the 15 that had no survivor. The five held a manager and
half the witnesses, so M3 froze membership, as it says it will. That showed a worse case, by reading and not by a run: witnesses were chosen
in the order of their names, and names often begin with a zone. One zone could hold all 15, and its loss would freeze the cluster.
They are now dealt to the zones in turn (`b1364bb`).

### Healthy nodes are removed, and the network is why

I first suspected our own pauses. So each machine ran a UDP echo to its neighbour, 25 times a second, that shares nothing with Picket.

| Echo fell silent | Removed at that time |
|---|---|
| Ten machines, from the 8th to the 9th: 1.9, 0.9 and 1.0 s | About 190 replicas each time, most of them on those two |
| A hundred, from the 24th to the 25th: 0.5 and 1.0 s | 7 replicas on the 25th, and 3 elsewhere |

The other ten removals of the five minutes had no such witness, but the echo watched one link in a hundred. The watcher itself never paused for 0.3 s.

Reasoned, not built: wait longer when the manager still hears the accused. A chain takes no writes while a link is stalled, so that would lengthen
every real partition to save a removal that heals in a second or two. The lease already sets this trade, and I left it there.

| Trial | Removals with `--lease 1s` | With `--lease 3s` |
|---|--:|--:|
| Five of 80 nodes on one machine, stopped in turn for 1 s (`cb92054`) | 5 | 0 |
| The same, for 2 s | 5 | 5 |
| Peak on 100 machines; the two runs differ in build, cores and weather too | 20 in 300 s | 0 in 150 s |
| Peak on 216 one-core machines, for 300 s | | 5 |

In the last, the echo fell silent 28 times, for up to 1 s, on machines all over the cluster. Only one machine lost members, and it had no idle time.
So 3 s seems to ride out the network's stalls, but not a machine that is too small. The ten machines' stall of 1.9 s would still have cost removals.
It has a price: on one busy machine, `picket-lab drill moment --lease 3s --seed 594934363 --no-aims` resumed writes after 3.0 to 3.6 s, past the aim.

### The read limit

Reads missed 5 ms at p99 by 2.7 ms. On one machine at peak, `perf` gave Picket's own code 4.7% of the cores, its system calls 8.3%, the tunnel
9.2% and kernel workers about 7%. The echo alone has a p99 of 5.8 ms. No change to the store could meet the limit there, so I made none.

I then guessed that four cores a machine would do, since the nodes had used only one of the six. They carried the rate, but the tunnel and the kernel
took most of two more, and read p99 was 37 ms. The build differed too, so the cores are the likely cause and not a proven one.

### Why the rate bent at 43% of linear

I expected CPU to set the limit at every size. At 98 machines the nodes used half the CPU a machine that they did at 10. There were two suspects.

**Batching fades as connections grow.** This is the cause. `--own-chains` gives each generator the players of its own chains, and changes nothing else.

| Operations/s | Every node | Own chains |
|---|--:|--:|
| 80 nodes on six cores of one machine, median of six (five nodes there: 165,000) | 64,000 | 153,000 |
| 50 nodes on 20 one-core machines | 72,682 | 119,343 |
| 800 nodes on 200 one-core machines | 282,098 | 1,730,528 |

A one-core server moved 6,000 to 9,000 packets a second in both modes and at both sizes, whatever they held. With own chains, packets for each operation stay level as the cluster grows, and
so does [the rate of each machine](#the-highest-rate). The remedy is the application's: a back end has to serve the players of some slots. The store does nothing to arrange that.

**A closed loop piles up at the slowest machine.** Small, if it is there. Stopping one node of 80 for most of the time changed nothing beyond the noise, though that is a poor model of a slow machine.
With own chains, 200 real machines lose only 4% to all causes together.

**The baseline matters.** Ten machines of four cores did 509,000 a second in a small run, and 386,000 as one of six clusters that ran side by side: 32 and 43 µs of the nodes' CPU for an
operation, with as many packets. Either the machines differed, or they slow each other. So the figures of linearity compare sizes on the same machines, all of them busy. That hides
whatever the shared hosts cost, which is not the store's doing, and it flatters the result against a cluster of ten that runs alone.

### At the limit, on one-core machines

I had extrapolated that the peak needs 200 one-core generators. Eighty carried it, with own chains and `--tick 500us`, though they were nearly full, and their own lag had a p99 of 32 ms.
The leading manager moved 12,000 packets a second, and with the tunnel it kept 1.3 of its machine's two cores busy. Managers on one core were not tried at this size.

Three things showed there. The second has since been [dealt with](sick-nodes.md), but for its last sentence, and the others have not:

- **A chain that has just resumed can turn writes away.** After the moment, two chains answered the recording clients with little but "overloaded" for 9 and 11.5 s. The likely cause is the
  generators' backlog, sent again all at once, on machines with nothing to spare.
- **A slow node still got a replica.** One joined a second chain 5 s after its first had removed it as slow, probably by a move that was already under way, and was then removed from both.
  Later a replica moved from it to another node of the same full machine: chains shun a node, not its machine.
- **The managers stumble when 2,000 nodes connect at once.** On two cores the leader lost its lead during `init`, once in one run and twice in the other. That cost a few seconds.

### All 40 million players

The question was whether anything breaks at 300 million keys that does not at 15 million. No answer was wrong. What broke was recovery.

The machines' disks decided the shape: 135 of them, so that two zones could take the third's replicas. The generator was a throw-away variant that waits for
a signal after loading, since a wrong guess at `--start-at` would have wasted the load. Its traffic and its checks were unchanged.

#### A build without cgo

I built with `CGO_ENABLED=0`, out of habit, to have a binary that runs anywhere. The peak showed nothing: a node used half a core.
After the power cut of all, nodes used three cores, even those that had finished loading, and most had not loaded their keys after 100 s.

A heap profile showed 1.2 GB of Pebble's blocks and memtables. With cgo those come from `malloc`. Without it they are on Go's heap, whose limit was 0.9 GB,
so the collector never paused. It takes a large cache, and enough reads of the tables to fill Pebble's share. A machine with no C compiler makes
the same build without a word, so this was a bug and not only my mistake. `7b91e72` mends it, and has not been run at this size.

| Power cut of all, at the peak | Without cgo | With cgo, at 90% of the load and with nine nodes fewer |
|---|--:|--:|
| Go's heap on one node | 1.4 GB | 0.2 GB |
| Loading the small keys, the median node | 120 s | 73 s |
| The last chain's first write | 38 s | 12 s |
| Back to normal | not within 108 s | 45 s |

Copies read the tables too, so the latencies of the earlier faults are probably worse than an ordinary build's. For the second cut the generators had already
checked and left, so new ones sent the same traffic to the same players without a ledger.

#### Still open

- **A cold cluster at the peak is overloaded, with cgo too.** Until its keys are loaded a node reads them one by one from the tables, and that competes with the loading.
  In the one CPU profile, taken without cgo, those reads had a third of the node and the collector a quarter. The slowest writes went to the slowest machines, two of which lost 31% of their time to the host.
  Refusing more reads until the keys are loaded might shorten this (reasoned, not tried).
- **An ordinary restart can cost a copy of every replica.** One node took 1.7 s to stop and 4.3 s to open its store, and a chain keeps a place for four leases. The node then dropped 3.9 GB that was
  seconds old, and was filled again. With cgo another was back in 3 s, but loads its chains three at a time, and had regained only 10 of 17 places after 27 s. A node of 25 GB will lose more. The wait should follow the node's progress and not the clock (reasoned).
- **A zone that is away for 22 s is rebuilt elsewhere.** The logs that survive show 487 copies made and 173 broken off in the two minutes after the cut. At the real size that is terabytes.
- **Healthy nodes are still removed when links stall.** Loading cost 12 replicas their places for up to a second, and the peak had six quarantines. Twice, two links between four nodes timed out in the same instant, which points at the network.
- **The moment was milder than the one that the store is built for.** The leader died after logging the removal from one chain of 45, so few chains can have held two views. On two chains the recorded key was unreadable throughout.
  That is what [the limits](../docs/use/promises.md#limits) say of a key that is being written when its tail falls silent, but I did not confirm that these were such keys.

Fourteen machines vanished at once, shortly after the ledgers had been checked: nine nodes, a manager and four generators. Every chain went on, and came through the second power cut.

### The runs that could not be made

Requests for 1,000 machines, and later for 924, 500, 124 and 52, all failed to start any. On a last day the machine time that was left could safely pay for 450. That request
failed too, and one for 300 succeeded. Nothing larger is measured, and only 216 of the 300 held nodes.

The second run on 100 machines was cut from five minutes to 150 s, because starting the machines took twice as long as planned. In it I also started the
smaller clusters' own-chains runs too late, and the generators refused. That is why four-core machines have no fair figure for own chains.

### Smaller things

- The first store reserved 71 MB of disk for an empty node, so 400 nodes filled an 8 GB disk. The log that replaced it starts at 256 KB.
- The leader logs a view before the nodes hear of it. Killed at its 45th, it had told only 25 chains. That gave the moment a third kind of chain,
  whose new view only the dead leader knew to be committed.
- The first run of the moment on 100 machines had no load but the recording clients, because the generators missed `--start-at` and rightly refused to run.

## The figures of earlier builds

The first builds, with the first store and few players, carried the peak on 2,000 nodes. No run met every aim:

| Aim | 100 machines of 6 cores | 100 of 4 cores | 216 of one core, all but full | |
|---|---|---|---|---|
| Peak load for five minutes | 624,997/s | 625,047/s, for 150 s only | 624,724/s | met |
| Writes: p99 of 25 ms | 17.4 ms | 87 ms | 1.9 s | met on six cores only |
| Reads: p99 of 5 ms (a bare UDP echo's p99) | 7.7 ms (5.8) | 37 ms (17) | 338 ms (58) | **missed** |
| No healthy node is removed | 20 removals, with a lease of 1 s | none, with 3 s | 5, with 3 s | **not met for five minutes** |
| Ready within 60 s of the last node | 14 s | 8 s | 12 s | met |
| Leading manager under one core | 0.32 for all three | 0.24 | 0.49 | met |
| Writes resume within 10 s of the majority, 3 s as the aim | 2.5 s | not run | 7.3 s, and [some then stalled](#three-hundred-machines) | met; 3 s on six cores only |
| 85% of linear, when a client talks to every node | 43% | 42% | 23% | **missed** |
| The same, when it keeps to some chains | not run | 59%, against other machines | 96%, from 10 machines to 200 | met on one-core machines |
| 1,000 one-core machines | | | 300 in all; [larger starts failed, and machine time ran out](#the-runs-that-could-not-be-made) | **not run** |

### The second run's figures

135 machines of 3 cores and 12 GiB, in three zones, had one node each, with `--cache 8GiB --feed-size 256MiB`. Three more held the managers. Thirty made the load, with `--read-from near`.
Saves had 100 bytes in place of 10.5 KB. No delay was added between the zones, since the network's own round trip was 2 to 3 ms.

**The run fell short of the plan in two ways,** both because the disks had only 8 GiB:

- At 92% of the loading, nodes reached their [reserve](../docs/design/storage.md) and refused writes. So the nodes ran `b43b519` with one change, a reserve 2 GB smaller.
- That refusal ended 28 of the 30 generators, and their ledgers with them. New ones made up the 300 million keys with fresh players. So **the peak and the ledgers cover 5.1 million players,** and the other keys only lay in memory and on disk.

[An earlier build](#forty-million-players) had all 40 million in its traffic and its ledgers. The generators gave up on a silent connection after 2 s, as usual, but waited longer while [loading and checking](#loading-collapsed-and-we-blamed-the-packets).

| 55 s at peak | A second | p50 | p99 | p99.9 | Failed |
|---|--:|--:|--:|--:|--:|
| Reads | 600,015 | 7.1 ms | 40 ms | 75 ms | 0 |
| Writes | 25,030 | 24 ms | 88 ms | 148 ms | 0 |
| TCP echo to one node's machine: the median generator (the best, and the worst) | | 5 ms (2.5, 18) | 19 ms (13, 56) | | |

The nodes used 72 cores in all, or 115 µs an operation. Each had 3.9 GB of small keys, and took at most 5.9 GB of memory and about 4.9 GB of disk. No view changed.

**A hot key** beside the peak took 48,800 writes a minute and kept 70% of its read rate (54 to 91% in six rounds): 340,000 reads a second against 489,000. The aim is 90%. Every read was current, and the peak's own latency did not rise.

#### Faults in the second run

The recording clients ran throughout, and **their record of 1.3 million requests kept every promise that a record can speak to.** The ledgers of the 28 new generators were correct.
**The other two said "not correct",** since the generator counts NOSPACE as a wrong answer. Their 45,020 and 42,844 wrong answers are exactly their counts of NOSPACE, so reading their players back found no other.

![Throughput through the faults](scaling/second-run.svg)

| Fault | What clients saw | Repair |
|---|---|---|
| Three nodes restarted in turn, with SIGTERM | 52, 36 and 116 reads failed, on connections that closed or could not be made. No write failed, and the slowest took 0.44 s | Nothing was copied. Each node had loaded its keys and was in all its chains after 30 to 40 s |
| A machine destroyed | 2,600 reads failed. New views came in about a second, but the slowest write took 2.1 s, which matches the client's own timeout | Its 15 chains waited 20 s for it, and had five members again after 30 to 50 s |
| The moment: one manager killed, four machines cut off from all but the clients, and the leader killed once it had logged 36 removals | For 16 s, 58 chains refused writes, and 0.1% of reads failed. In each, the members that were cut off held the old view and the others the new. In 12, two replicas each called itself the head. None that was cut off held a lease | **Every chain had taken a write 1.8 s after** one manager's restart. About 50 replicas were then copied |
| Power cut of all nodes and managers, for about 8 s | The median chain took a write 4.5 s after the restart, and the last after 32 s. Read p99 was over 5 s for the first 20 s. **Errors went on for 70 s, and the slowest write took 77 s.** That is worse than the [earlier build's 45 s](#faults-at-that-load), on machines of 5 cores | The median node loaded its keys in 79 s, or 21 s a GB, and the last in 146 s |
| Power cut of the nodes alone, at a fifteenth of the peak | By `picket status`, every chain took writes after 6 s | The median node loaded its keys in 30 s, and the last in 104 s |

The recording clients write to a chain about once a second, so their times are upper bounds. [The section above](#a-power-cut-leaves-the-heads-uneven) has what we know of the slow recovery.

While the cluster loaded as fast as it could, seven nodes were quarantined as slow, ten times in all. At the peak none was, but for two just after the power cut.

### The highest rate, reading in one's own zone

**A client that talks to every node does not scale, and one that reads in its own zone does little better.** A generator that spreads its requests
over more nodes has fewer for each, so fewer share a packet, and on these machines packets set the rate.

Machines of one core, in three zones, had one node each, with four chains and 200 players a machine. Saves were small, and all players equally popular. For every five machines there were two generators,
with 1,024 operations open on two lanes. Ten clusters of ten ran side by side on the machines that also made the cluster of 100. Each run took 10 s, on `0738d75`, and every ledger was correct.

| Machines | Reading from all: operations/s | Of linear | `--read-from near`: operations/s | Of linear |
|--:|--:|--:|--:|--:|
| 10, mean of ten | 56,410 | 100% | 87,542 | 100% |
| 100 | 212,656† | 38% | 376,645 | **43%, where the aim was 60%** |

† This was the cluster's first run, and had 27,779 UNREACHABLE or TIMEOUT errors. The run beside it had none.

Reading near gives 1.6 to 1.8 times the rate, but hardly changes the bend. Placement scatters the chains, so a client still needs nearly its whole zone, and its writes go to every head.
**What does scale is a back end that serves the players of some chains only:** on `714fa3a` that kept [96% of linear from 10 machines to 200](#the-highest-rate). The application has to arrange it.

Reads do stay in their zone. With only one zone's generators running on the clusters of ten, all 232,066 reads were served in that zone, from 5,438 to 6,298 on each of its 40 nodes.

### Thirty minutes on five machines

One run each of `218be44`, on five separate machines of 8 cores, with three more making the load. Their packets went through a slow tunnel, so a bare TCP echo ran beside them.
The ranges are over the three generators. Both ledgers were correct.

| | Minutes | Delivered a second | Reads p50 / p99, ms | Writes | Echo | Largest node | A node's disk, at a third, two thirds and the end |
|---|--:|--:|---|---|---|--:|---|
| `real-saves` | 30 | 625,000 | 14 to 19 / **168 to 1,662** | 34 to 38 / **114 to 134** | 3 to 5 / 13 to 36 | 1.4 GiB | 9.0, 10.3, 10.0 GiB |
| `many-players` | 26 | 604,000 | 25 to 28 / **180 to 15,245** | 74 to 76 / **210 to 636** | 9 to 11 / 41 to 68 | 7.2 GiB | 9.8, 10.8, 11.9 GiB |

**Both miss the limits by far more than the echo does, and that has not been profiled.** Memory was level in both, and the disk in `real-saves`.
`real-saves` had no view change, but 41,000 TRYAGAIN whose cause is unknown, and one generator dropped 187,000 operations unsent.
In `many-players` one generator dropped 33 million and could not reach a node for 105,000 more, while the other two had no error. Healthy nodes were quarantined while it loaded, and it was cut short.

### Forty million players

135 machines of 5 cores and 20 GiB, in three zones, had one node each, with `--cache 12GiB` and default settings. Their 8 GiB disks set that number.
Three more held the managers, and 40 of 4 cores made the load, each talking to every node. There were 300 million keys, with saves of 100 bytes in place of 10.5 KB.
No delay was added between the zones. The build was `714b1f4`, **by mistake without cgo**, which [slowed the nodes](#a-build-without-cgo) once they had read much from their tables.

| | |
|---|---|
| Loading | 449 s, and 2.3 ms of the nodes' CPU for each player |
| Memory | 349 bytes a key in each replica, or 2.6 KB a player. A node had 3.9 GB of small keys, evicted none, and took at most 5.1 GB through the peak |
| Disk | 255 bytes a key in each replica, with the request IDs of loading. A node had 2.8 GB of tables and 1.1 GB of log |
| CPU at peak | 74 cores for the nodes, or 118 µs an operation, and 0.2 for the managers |
| Reading everything back | 140 s |

Four generators were lost after they had given their verdicts, so the latencies and counts of failures below are those of the other 36.

| 600 s at peak | Count | p50 | p99 | p99.9 | Failed |
|---|--:|--:|--:|--:|--:|
| Reads | 324 million | 4.4 ms | 31 ms | 49 ms | 4,446 |
| Writes | 13.5 million | 15 ms | 54 ms | 85 ms | 0 |
| UDP echo from each generator to one node's machine | 540,000 | 3.7 ms | 28 ms | 44 ms | |

**Both limits were missed, and the bare echo missed them too.** By the nodes' own sample, 98.9% of reads were answered within 0.1 ms.
Three nodes were quarantined twice each, for 3 to 7 s, because links of theirs fell silent. The slowest write took 3.3 s.

#### Faults at that load

The peak went on for another 430 s, beside 6,000 operations a second on players with saves of 50 KB, and the recording clients.
**The ledgers were correct for every answer and for all 40 million players,** and the record of 1.1 million requests kept every promise that a record can speak to.

![Throughput through five faults](scaling/full-size.svg)

| Fault | What clients saw | Repair |
|---|---|---|
| A node restarted with SIGTERM | 45 reads failed | It took 6 s to return, where its places are kept for 4. Its 15 replicas were copied to other nodes, within 20 s |
| A machine destroyed | 4,500 reads failed. The slowest write took 2.1 s, against the 1.5 s aimed at | Its 15 chains had five members again after 25 to 35 s |
| The moment: one manager killed, three machines cut off from all but the clients, and the leader killed as it logged the first removal | For 23 s, 45 chains refused writes, and 2.2% of reads failed, which is the three machines' share. On two chains the recorded key could not be read | **Every waiting write was done within 2 s** of one manager's restart |
| Power cut of a zone, with the leading manager, for 22 s | 239,000 reads failed within 3 s. The slowest write of those seconds took 2.1 s. While 490 replicas were copied, p99 was about 100 ms for reads and 350 ms for writes | 17 chains still lacked a member 86 s after the cut. The zone's nodes loaded their keys in 38 to 86 s |
| Power cut of all, for 8 s | The median chain took a write 4 s after the restart, and the last after 38 s. **It had not recovered when the load ended,** 108 s after the restart: read p99 was 2 s, and some writes had waited 118 s | The median node loaded its keys in 120 s, and the last in 203 s |

That last failure came in part from the missing cgo, and [is mended](first-bugs.md). So the power of all was cut once more, and the nodes were started from an ordinary build of the same commit.
Nine nodes and a manager had been lost for good, unplanned, under a minute before. The load was 90% of the peak, and only the recording clients were checked: their 365,000 requests kept every promise that a record can speak to.

| With cgo | |
|---|---|
| The first write of a chain, after the restart | 4 s at the median, and 12 s for the last. The recording clients write about once a second, so these are upper bounds |
| Back to normal | **45 s.** Read p99 was about 2 s for the first 28 s, and the slowest write took 53 s. **This misses the aim of writes on every chain within 10 s** |
| Loading the small keys, all nodes at once and while serving | 73 s at the median and 125 s at most, or 17 s for each GB |
| One node restarted with SIGTERM | Back in 3 s, and loaded 2.6 GB in 24 s, or 9 s for each GB. It had rejoined 10 of its 17 chains by then |

#### Power cuts with saves in blob files

Five more machines of 3 cores held 40,000 players with saves of full size, or 2.4 GB of blob files a node, under 4,500 reads and 4,500 writes a second.
The power of all five was cut three times. Writes resumed 5 to 7 s after each restart, of which about 3 s went to opening the store.
The ledger was correct, the record of 224,000 requests kept its promises, and `picket verify` found all 2,000 replicas equal.
Nothing shows that a cut fell while a sweep was moving values, so only `internal/store`'s crash tests cover that.

### One machine

Idle nodes with one replica each, and three managers, on 8 cores. All figures but the last are for one node.

| Nodes | Ready in | Memory | CPU | Connections | Traffic | Leading manager |
|--:|--:|--:|--:|--:|--:|--:|
| 5 | 1.1 s | 33 MB | 0.7% | 18 | 19 KB/s | 2% |
| 100 | 1.5 s | 33 MB | 0.5% | 15 | 11 KB/s | 3% |
| 400 | 2.0 s | 33 MB | 0.6% | 15 | 10 KB/s | 7% |

A node's cost does not grow with the cluster, and the aims of 60 MB and 1% of a core are met. That is `5ecce1a`; earlier builds, on a
noisier machine, took 1.0 to 1.4%.
[The simulator](../docs/design/simulator.md) runs 2,000 nodes.

### Ten machines: faults

Ten machines of 6 cores had four nodes each, and 400 chains. An eleventh sent 10,000 operations/s of the store workload,
and recorded over 5,000 more a second. Both ledgers were correct, and both records (1.5 million requests) kept every promise that
a record can speak to.

| Fault | What clients saw |
|---|---|
| Power cut, one machine | No chain went 3.5 s without a write, the shortest gap that this record shows for sure |
| Power cut, five machines, with all replicas of 15 chains | 385 chains stopped, and resumed within 2.3 s of the restart. A manager and half the witnesses were among the five, so membership was frozen (M3) |
| Power cut, all ten | Every chain took writes within 2.8 s of the restart |
| Two machines cut off, but not from clients; one machine heard by no other | No gap of 3.5 s |
| A zone of three machines cut off, with the leading manager | 13 chains had a gap of 3.5 to 4.1 s |
| Clocks stepped two days forward on five machines and back on three | No member was removed |
| One machine's disk capped at 20 operations/s | Its replicas were removed in 3 s, after 29 INDOUBT; then latency was as before |
| A round trip of 4 ms between three zones, up from about 1 ms | The median write went from 4.7 to 8.7 ms. Reads stayed at 1.0 ms |

Healthy members were removed here too, about 190 at a time, when the network stalled for a second or two.

A power cut here drops all that was not synced, except for direct writes, which the log uses. So it tests the tables, the folders and the
managers more than the log's own sync, which `internal/store`'s crash tests cover. **The check can fail:** a throw-away build
whose log used neither sync nor direct writes lost all 400 chains. They stayed down rather than start empty (C3), and both checks failed.

Those runs were on `65b159c` and `24e77c3`. A shorter one on `5ecce1a` cut the power of one machine, ran the moment on 200 chains (writes
resumed in 1.2 s), and cut the power of all (2.3 s). Its ledger was correct, and no write was lost or doubled. Two machines recorded it, with
`--clock-error 100ms`. The checker of that day gave up on its hot chains; since `63a9c34` it [decides such records](drills.md),
and the same 583,000 requests keep every promise that a record can speak to.

### A hundred machines

100 machines of 6 cores had 20 nodes each. Three more held the managers, and 50 of 4 cores made the load, over 100,000 players.
The build was `4260dfe`, and the lease the default 1 s.

| 300 s | Count | p50 | p99 | p99.9 |
|---|--:|--:|--:|--:|
| Reads | 180,004,521 | 1.5 ms | 7.7 ms | 17 ms |
| Writes | 7,495,825 | 6.8 ms | 17.4 ms | 35 ms |
| UDP echo between neighbouring machines, the median 20 s | | 1.5 ms | 5.8 ms | |

![Latency through five minutes](scaling/peak.svg)

By the nodes' own sample, 95% of reads were answered within 0.1 ms and 99% within 2.5 ms. The rest of the time is the
network's. The nodes used 104 cores in all and up to 235 MB each.

The network also stalls. The echo, which watched one link of each machine, fell silent four times, for up to 1 s. A member that its chain
does not hear for half a lease is removed, and that befell 20 replicas on seven machines, at a cost of 253 TRYAGAIN.

**With `--lease 3s` none was removed,** in a second run (`714fa3a`) on 100 machines of 4 cores, with 40 generators. But it lasted only 150 s, and the echo never fell
silent in it. Those machines were 70% busy, and even the echo's p99 was 17 ms. The median read took 7.0 ms and the median write 25 ms.
Of 94 million operations 48 failed, all at one generator. The price of the longer lease is that a failover takes 3 s.

#### A lost machine, and the moment

![Throughput through both faults](scaling/moment.svg)

At peak load one of the 99 machines left from an earlier run was destroyed. Its 20 chains had new views in about a second, and five members again within 6 s, with about 27 MB each to copy.

Then one manager was killed, and three machines were cut off from all but the clients. The leader was killed as it issued the 45th
view that removed them. That left 57 chains part-way for 19 s. Asking each of their replicas showed:

| Chains | State |
|--:|---|
| 25 | Some replicas held the new view and some the old. In four, two replicas each called itself the head |
| 32 | All held the old view. For 21 the dead leader had committed a new one |

No replica that was cut off held a lease. The 57 refused writes, and the other 343 served on. One manager was started again, and
2.5 s later every chain had taken a write; the spike in the plot is the writes that had been waiting. The ledger of 56 million operations was correct, and so was the record of 286,000.
An earlier run, with the recording clients alone and 40 chains part-way, resumed in 2.7 s.

### Three hundred machines

216 one-core machines had nine or ten nodes each, and 80 more made the load. The three managers and a recorder had two cores each.
The build was `714fa3a`, with `--lease 3s`. Each generator kept to five chains, and the 100,000 players were less skewed than usual (Zipf 0.5), so that one core could carry the most popular.

**The peak all but filled these machines,** which were 6% idle on average. So this shows the store at its limit, and says little about latency.

| 300 s | p50 | p99 | p99.9 | Failed, of 187 million |
|---|--:|--:|--:|--:|
| Reads | 33 ms | 338 ms | 1.3 s | 79,676 |
| Writes | 210 ms | 1.9 s | 10 s | 6,481, all dropped by a generator unsent |
| UDP echo | 9.8 ms | 58 ms | | |

The ledger was correct. There were five removals, of two nodes on one machine that had no idle time. Each was back within 40 s.

Then came the moment, at the same rate, over 40,000 players. One manager was killed, seven machines were cut off from all but the clients, and the leader was
killed as it issued the views that removed them. That left 57 chains part-way for 18 s. In 29, some replicas held the new view and some the old, and in six
of those two replicas each called itself the head. No replica that was cut off held a lease.

One manager was started again. The median chain took a write 3.6 s later, and the last after 7.3 s. **Some then turned writes away as overloaded:** the recording
clients, which write to each chain once a second, went up to 11.5 s without a success. One more node of that full machine was removed.
The ledger of 43 million operations was correct, and so was the record of 136,000.

### The highest rate

![The highest rate at three sizes](scaling/rate.svg)

**The store scales if each client keeps to some of the chains. It does not if each talks to every node.** A generator that spreads its requests
over more nodes has fewer for each, so fewer share a packet, and on these machines packets set the rate.

Each one-core machine had four nodes, and for every five there were two generators, with 1,024 operations open each. All players were equally popular, and each run took 10 s, on `714fa3a`.
Ten clusters of ten ran beside the cluster of 100, and then the same machines made the cluster of 200. These rates are far outside the latency limits: read p99 was 0.2 to 1.7 s.

| Machines | Own chains: operations/s | Of linear | Packets an operation | Every node: operations/s | Of linear | Packets an operation |
|--:|--:|--:|--:|--:|--:|--:|
| 10, mean (range) of ten | 90,283 (76,000 to 98,000) | 100% | 0.8 | 60,572 (47,000 to 74,000) | 100% | 1.5 |
| 100 | 872,409 | 97% | 0.8 | 200,989 | 33% | 3.7 |
| 200 | 1,730,528 | 96% | 0.8 | 282,098 | 23% | 4.4 |

Machines of 4 cores, with 20 nodes each and 4,096 operations open in each generator, bend the same way:

| Machines | Own chains | Every node | Of linear |
|--:|--:|--:|--:|
| 10, mean of four beside those of 30 | not run | 385,817 | 100% |
| 30, mean of two | not run | 803,541 | 69% |
| 100 | 3,350,352 | 1,620,409 | 42% |
| 10 other machines, with little beside them | 566,058 | 508,846 | |

Against that last row, own chains reach only 59% of linear. Those ten machines were a third faster on the same load, so the true share is probably higher; it was not measured.
An earlier build, on six cores, kept 61% at 32 machines and 43% at 98, with generators that talked to every node.

## Later runs, as the manual gave them

### A thousand nodes

`picket-lab scale --nodes 1000 --chains 16384` runs them as processes. Each figure is the range of three runs on 32 cores, with nearly empty folders in memory, and a light load that was [made lighter after early runs had overloaded the machine](thousand-nodes.md#at-full-size).

| | Measured | Aim |
|---|---|---|
| Ready | 14 to 16 s, in 35 GB | 2 minutes, 60 GB |
| An idle node; the three managers together | 1.2 to 1.3% of a core; 0.7 cores | 2%; 1 |
| Writes resume after a node's death | 1.1 s | 1.5 s |
| After a zone's death | **6.0 to 6.5 s** | 5 s |
| After the managers regain a majority that they lost with 400 chains half told | 2.3 to 2.7 s | 3 s |
| `picket status`, its page and `CLUSTER SLOTS`, at rest | At most 0.33 s | 1 s |
| The same, just after a zone's death | **0.8 to 5.1 s** | 1 s |

`CLUSTER SLOTS` is 0.85 MB in a new cluster, and 3.9 MB after a zone's death. A stock client fetches all of it, and the Go client only what has changed.

### Ninety-six machines

Each was virtual, with one core, which also ran a tunnel for its packets. Their speeds can differ twofold. The baseline is the same machines as eight clusters of twelve.

| Clients | Operations a second | Of linear (aim: 90%) |
|---|---|--:|
| Keep to a cell (three runs) | 980,000 to 1,015,000 | 118% |
| Only read in their zone (two runs) | 508,000 to 516,000 | **60%** |

Count on no more than linear, since repairs wear down a new cluster's tidy layout.

One run at 625,000 operations a second lost a machine, then the managers' majority amid a repair, and then all power. **No write was lost or doubled, and no read was stale.**
These machines were too slow for the latency limits, with a read p99 of 130 to 350 ms, and some reads failed while the dead machine's cell made its copies.
Every chain had taken a write within 4.8 s of the majority's return, and within 13.6 s of the power's. [The journal](many-machines.md) has the rest.

### Doing it again

`bench/machine` runs one machine's part, without TLS. Set these on every machine:

    export MANAGERS=host1,host2,host3 SEEDS=host4,host5 FOLDER=/data RESULTS=/results NODE_FLAGS="--cache 1GiB --feed-size 256MiB"

    bench/machine manager $N $HOST &      # on three machines, with N from 1
    bench/machine node $N $HOST &         # on each of 96
    picket init --managers host1:7100,host2:7100,host3:7100 --nodes 96 --chains 768

    # On each of 24 more, three for each cell. T is a Unix time a minute ahead, to allow for loading.
    bench/machine load rate $T $I/24 --own-cell --players 19200 --save-bytes 100 --zipf 0 --in-flight 1024 --lanes 2 --warmup 3s --duration 12s
    bench/machine load peak $T $I/24 --own-cell --players 240000 --save-bytes 100 --rate 625000 --duration 150s --patience 3m
    picket bench merge peak.*.json

    # On one more, while you break things. It ends with the check of its record.
    bench/machine record run$T 160s

On one machine, `bench/cells 5 100` compares [the CPU for an operation](cells.md#clients) at two sizes.

## The sizing

[The manual](../docs/run/scaling.md#sizing-the-real-2-tb) once took 118 µs an operation from the first run at full size, whose 135 nodes each had so few requests that
hardly any shared a packet. That made 74 cores, machines of 16, 42 `i3.2xlarge` and $28,000 a month. It was the wrong figure for 21 machines, and the 20 µs of [a run on that many](twenty-one-machines.md) now
stand in its place. They leave out that run's tunnel, which took 15 to 16 µs more. Even with it, a machine would use under two cores with a zone lost.
The disks then decide the count, and 21 `i3.2xlarge` are enough: with a zone lost, each holds 1.15 TB and a feed of at most a sixteenth of its 1.9 TB.

**Measured** in [that first run](#forty-million-players), and not since: 2.6 KB of cache and 1.9 KB of tables a player, and 0.5 KB out of a node and 0.3 KB in for an operation with small saves.
The tables grew by 137 bytes a write, before request IDs had [files of their own](request-id-files.md), so that is now an upper bound. A node's folder reached 3.7 KB a player, with its log and its feed.
A replica's 750,000 keys were copied in 11 to 22 s, and with the first store 4.9 GB in 36 s. With small saves, 35 MB/s crossed zones at the peak, in 630,000 packets, which makes 0.07 GB/s with their headers.

**Reasoned:**

- A write crosses zones on its way to the head two times in three. The head then sends it to four members, of which 3.2 are in other zones on average if they lie 2+2+1.
  So 26 MB/s of saves become 0.10 GB/s, and 0.17 with the rest.
- A replica takes about a minute to copy, and a cell shares a lost machine's 95. A restart loads a node's 650,000 active players, with at most about one read each ([measured far smaller](warm-restarts.md)).
- A machine reads its disk 2,300 times a second for saves, and 1,100 for returning players; with a zone lost, 3,400 and 1,200.
- DynamoDB's reads take three units for a save and one for any other. Its writes take eight for a purchase and four for a credit, as transactions that include their request ID, and 11 for a save.
  Its prices are for N. Virginia, from a transcript of October 2026.
