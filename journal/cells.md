# Cells

**Decision.** The managers store a table of cells: groups of 7 to 15 nodes, each with runs of slots. The table says where chains belong, and the ordinary moves take the replicas there.
Zones come before cells, and a repair never waits for its cell. The planner passes over cells in which nothing is happening.

## The problem

On `f1a3a4a`, at 1,000 nodes and 16,384 chains, every chain was a copyset of its own and a node had 276 peers. A round of the planner with nothing to do took 580 ms.
An operation cost 7.4 µs on 5 nodes and 40 on 60, since hardly any two shared a packet. Fixed groups of five alone left it at 42, and with a client that kept to one it was 9.5.
So both the chains and the clients have to keep to few nodes.

## Where a chain belongs (reasoned)

| Option | Why not |
|---|---|
| Fixed groups of five | A group has no spare, and a cluster grows only by five |
| Cells worked out from the list of nodes, and not stored | One more node renumbers them, and moves most data |
| Exactly one run of slots a cell | A new cell shifts every boundary, which moves a quarter to a half of all data. A hot cell can shed only to its neighbours |
| No table; prefer nodes that already share chains | It drifts toward no shape that can be stated, and clients have nothing to ask for |
| **A stored table, in which a cell may have several runs** | Chosen. Chains are handed over from the end of a run, so runs stay few |

The table goes by slots, so both halves of a split are in one cell without any rule for it.

**Why it cannot oscillate.** There are two levels. The upper gives nodes and chains to cells, by the nodes' domains and capacities and the chains' weights. The lower moves replicas, which changes none of those.
Each lowers its own ordered list of sums of squares, with the dead bands of [placement-by-weight](placement-by-weight.md). The upper level only writes labels, so it goes to its end in one round, before anything is copied.
While replicas are on their way to or from a cell, its nodes are not evened out among themselves.

A cell splits at 16 and merges under 7. So the smallest cells have 7 or 8 nodes and not 9, which is the price of at most 14 peers.

Bytes come after cells, except on a disk that is over 70% full. Without that exception a cell whose disks are small in just one zone would fill those: every chain needs a member there.

## Measured: copies

The real planner against idealized nodes in three zones (`cells_test.go`), with 120 chains unless it says otherwise. "Least" is what the nodes that came or went hold.

| | Copies | Least | Ends with |
|---|--:|--:|---|
| 10 nodes grow to 60 at once | 507 | 500 | 6 cells, 6 runs |
| 5 to 40 at once | 528 | 525 | 4 cells, 4 runs |
| 24 to 48, by twelve | 413 | 350 | 4 cells, 7 runs |
| 36 to 39 | 57 | 46 | no change of slots |
| 12 to 36, by three | 1,095 | 612 | 4 cells, 5 runs |
| 14 to 33, one at a time | 1,216 | 502 | 3 cells, 3 runs |
| 48 shrink to 30 | 323 | 225 | 3 cells, 5 runs |
| 36 nodes and 144 chains, placed as at format 8 | 482 | | 3 cells, 11 peers |
| A node of 36 dies, with 83 replicas that take 3 s each | 115 | 83 | no change of cells |
| One cell of three has four times the load, 150 chains | 135 | | loads within 15% |
| Disks grow to 80%, and one cell's are a quarter the size, 240 chains | 457 | | 77 to 83% full, 1 replica outside its cell |
| The same, but small only in one zone of that cell | 414 | | 77 to 82%, 52 of 1,200 outside, 21 peers |

A split is what costs: a chain's five members lie all over the old cell, so about half are in the wrong half. Letting the halves drift apart before the split would avoid that, and was not built.

**Wrong guesses.**

- We expected noise to move nothing once the hot cell had been relieved. It moved one more chain: a dip in the load left room to even out the counts. That is a ratchet and not a swing, and the test now checks that no chain goes back.
- A cell was at first merged once under five of its nodes had been heard for `node-wait`. A long power cut would thus have merged all cells, and the nodes' return would have dealt them out anew and moved all data. We found that by reading. Now only drained and lost nodes make a cell small.
- All new cells had 12 nodes at first. The simulator's moment on 2,000 nodes with 400 chains then failed, since healthy members were moved after the repair. A cell had two chains or three, so nodes had from no replica to two.
  Where chains are few, the size is now chosen so that they divide evenly. A cluster with under four replicas a node that grows a little at a time can still be that uneven between cells.
- The wait for a batch of new nodes was bounded from the last review of the cells, which a cluster of one cell never had. So it split at the sixteenth node, in the middle of the batch.

## What cells cost and gain

All calculated, for 1,000 nodes and 16,384 chains.

**Repair.** A dead node's 82 replicas have 11 sources, where they had about 80. With 1 TB a node and the default `--copy-rate`, the last chain is whole after 7 minutes and not 1.
The wait for a node that may return, up to 5 minutes, comes on top of both. When a zone dies, every cell repairs itself at once, and cells cost nothing.

**Many disks at once.** The chance that some chain loses all five:

| Disks, drawn at random | No cells: 16,384 copysets | New cells: 1,328 | Cells after every replica has moved: about 13,000 |
|---|--:|--:|--:|
| 50 | 0.4% | 0.04% | 0.35% |
| 100 | 14% | 1.2% | 9% |

We had expected that gain from the cells themselves: fixed groups of five would give 0.2% for 100 disks. But twelve nodes have 432 ways to lie 2+2+1, and a cell has 197 chains.
It comes from runs of chains with the same members, so it fades as replicas move. And a loss that does happen takes a whole run.

## Runs of chains

In a new cluster of several cells, each node heads one run of neighbouring chains with the same members. At 1,000 nodes and 16,384 chains:

| | Ranges for CLUSTER SLOTS | Copies to even out |
|---|--:|--:|
| Two runs a node, chosen greedily, and the last of its share singly | 4,065 | 17 |
| One run a node, chosen greedily (from 60 nodes) | about 3,200 | about 1,000 |
| **One run a node, with members exchanged between the runs until all nodes are in equally many** | 1,386 | 2 |

Runs have a price. Slots are handed over by the run, which empties its five nodes and not the cell: growth from 24 nodes to 48 went from 365 copies to 421.
The first run's members also gave up every replica that had to move. Counts are now evened out across the cell's mean first, which took growth from 36 nodes to 39 from 67 copies to 57.

Repairs and moves do not keep runs together: a run of 16 would queue at one node's window, while others stood idle. So the ranges grow back toward one a chain as nodes are replaced, and a cluster that has grown from one cell has no runs.

Cells are started about 2,000 chains at a time. With all 16,384 at once, 1,000 nodes on one machine filled its cores for 30 s, and 726 members were removed as silent.

## The planner's rounds

`go test ./internal/protocol/plan -run - -bench Thousand`, at 1,000 nodes and 16,384 chains. The machine was crowded, and these rounds are bound by cache misses.

| ms a round | Every chain read, and searches kept to a cell | And cells that sleep |
|---|--:|--:|
| Placing all chains | 83 | 21 for each 2,000 |
| Nothing to do | 112, or 0.0004 if it is skipped | the same, but a whole round only every 5 s |
| A node has died | 116 | 11 |
| Its repair goes on | 92 | 5 |
| A zone has died: 16,384 views | 271 | the same |
| Its repair goes on | 96 | the same |

**A zone's death misses the aim of tens of milliseconds.** It wakes every cell, and the profile is flat: 14 µs for each view. We left it, since those views then have to pass through Raft.

- **Searches.** The least colocation that any node could have is found zone by zone, and then only the cell is searched. Other cells are searched only when a source has a window free.
- **Rest.** After a round that changed nothing, rounds are skipped until there is news, for an eighth of the calm so far. No wait has to be listed, and none is longer by more than an eighth.
- **Sleep.** A round reads only the cells with news or unfinished work, and takes the others' sums from before. A test checks that such rounds make the same changes as whole ones.
- We first hoped that reusing the drafts' memory would bring a whole round to 30 ms, so that nothing need be remembered between rounds. It stayed over 100.
- Keeping each chain's draft between rounds was not built: a stale one could break a rule of safety, where a cell that sleeps too long only delays.

While a split or merge of chains is under way, every round is whole.

## Clients

`PACKETS=1 NODE_RATE=400 TICK=100ms LEASE=4s bench/cells 5 48`, one run, with all processes on three cores. The long tick gives a client the 40 operations a flush that 80,000 a second would.

| Packets an operation | 5 nodes | 48 nodes, in 4 cells | Times |
|---|--:|--:|--:|
| Keeps to a cell, and reads in its zone | 1.27 | 1.54 | 1.21 |
| Reads in its zone | 1.23 | 2.38 | 1.9 |
| Reads anywhere | 1.55 | 3.26 | 2.1 |

The same at 100 nodes needed `NODE_RATE=100 TICK=400ms` to fit those cores, so that idle costs are about half of each figure:

| An operation's packets, and µs | 5 nodes | 100 nodes, in 8 cells | Times |
|---|--:|--:|--:|
| Keeps to a cell, and reads in its zone | 2.07, 185 | 2.36, 162 | 1.14, 0.88 |
| Reads in its zone | 2.08, 189 | 3.79, 225 | 1.8, 1.19 |
| Reads anywhere | 2.41, 190 | 4.74, 219 | 2.0, 1.15 |

**These runs do not settle the aims for CPU, of 1.25 and 2 times.** Nodes that wait for a core wake less often: in the first run all six figures lay between 106 and 115 µs, and in another 24 nodes seemed to cost half as much as 5. It takes a machine with cores to spare.

For a client that cannot keep to a cell:

- Its zone is what helps. Connections were already made only when needed.
- **Gathering each 10 ms of reads on few nodes,** by an order that changes with the time, gave 2.26 packets for 2.38, and nothing within a cell. A zone has only one or two members of a chain to choose from.
  It would also have each of them cache every player. It is in "near: gather each moment's reads on few nodes", and was removed.
- After any change of layout or health, every caller that noticed chose its replicas anew, at 5.0 ms for 4,096 ranges. Now one does, in 2.4 ms.

## The question for many machines

Does throughput grow by 90% of linear from 10 machines upward, at a fixed load for each client, if clients keep to cells? And does the cluster stay calm while it grows, and through a machine's death, the moment and a power cut?
`bench/machine` runs each machine's part.
A rehearsal as local processes, at 2,000 operations a second, grew from 10 nodes to 22 and had every chain inside one of two cells 17 s later. It then killed a node, killed two managers while two nodes were paused, and killed everything.
Its ledgers were correct, and its record of 78,744 requests kept every promise that a record can speak to.

## Independent testing

Someone who wrote neither the cells nor the reports and maps by difference read both, and aimed at them. Two faults of placement were found and mended. Neither lost data or left a chain short.

- **Five zones made uneven cells.** Each chain then has one member in each zone, so in a cell of 12 a zone's two nodes bore as much as another's three. Every test had used three zones, or had not looked at evenness.
  With a mean of 30 replicas, new clusters of 25, 40 and 60 nodes had up to 39, 42 and 36 on a node. Cells are now dealt and grown in whole sets wherever the zones or regions divide the replicas, and all three have 30 on every node.
- **A cell whose nodes died one by one was never merged,** unless they were declared lost. It kept chains that it could not hold, even with no node left. It is now merged once too few are left for a chain.
  The price is a split if they all return after `node-wait`.

**Still uneven.** Zones come before counts, and a cell has few nodes of each. Eighteen nodes in six zones hold 27 to 36 replicas. Where sets would make a cell of under eight, they are not kept.
The planner ran 200 random histories against idealized nodes, with up to 15 zones, in which cells were drained, killed and filled, and the replicas changed.
All came to rest with every chain at strength and spread, and a new leader then moved nothing. In 19 the fullest node had over half as many again as the emptiest. They were not compared with one cell, and some of them have uneven zones as a whole.

These held on real processes, in one run each, on a crowded machine. Clients checked about 160,000 answers, and none was wrong.
At each rest, every node's `PICKET CELLS` and `PICKET CELL` were compared with the status, and without regions its `CLUSTER SLOTS` too. The first three ran before the fixes.

| Cluster | Tried |
|---|---|
| 18 nodes of `f1a3a4a` | Half rolled, with a node and a manager killed; the managers rolled back, one onto a new snapshot; all rolled; `picket upgrade` with the leader killed; a power cut. It made two even cells |
| 16 nodes, 40 chains | Grown to 27 amid splits; a whole cell drained, and undone amid merges; a cell killed zone by zone, declared lost and forgotten |
| 16 nodes, 1,100 chains | A node and the leader killed and restarted. Merged ranges and `PICKET SLOTS` were right, and the sizes added up. With a lease of 3 s, evening out took 91 s and 54 s, and the 28 ranges became 390 |
| 18 nodes in three regions | A quarantine in an idle cluster ended on time; a region out and back changed no cell; one cell's nodes of a region drained |
| 16 nodes, 600 chains, the Go client | Two deaths and growth to 25, with the layout in pages. No call failed, and `Cells` followed |

Only read: gossip's limits, and a resting planner's node wait, overdue learners and splits by size. No rest lasts over 1.5 s, and every cell is read at least every 5 s or so. Full disks met only idealized nodes.

## When the managers change a cell

| When | The managers |
|---|---|
| Eight or more nodes start together, spread over the zones | Make new cells, usually of 12, and give them chains from the others |
| Fewer start | Add each to the cell that most needs its zone, and split a cell that passes 15 |
| Drained or lost nodes leave a cell with under seven, or those that stay away leave too few for a chain | Merge it with the smallest other |
| A cell has too few nodes of a zone | Give it one from another cell, once no node has come or gone for a minute |
| A cell is off the mean by 1.5 points of fullness, a tenth in work, or a twentieth in chains | Hand whole chains over. A cell may then have several runs |
| A node, a zone or a region is down | Change no cell. A node that stays away for `node-wait` no longer counts, unless its region is out |

Half of a cell's replicas move when it splits. With five zones, cells of 10 and 15 stay even.
A repair stays in the cell if a node there can start it at once. Otherwise it goes to another cell, and the replica comes home later.
