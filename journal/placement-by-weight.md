# Placement by region, bytes and load

**Decision.** One order of precedence decides every move: drained nodes, failure domains, bytes, work, and counts. Bytes and work have a dead band, inside which counts decide as before.
A region that is out keeps its places for a day.

## The problem

The planner counted replicas, heads and tails. On `f1a3a4a`, with ten nodes of which one had a disk of 500 MB and needed 550, that node filled, gave up all 20 replicas, was filled again 80 s later, and emptied again. Writes were refused each time.
A chain with a fifth of all traffic caused no move. In three regions, 13 of 30 chains had the best order, and a write took 213 to 412 ms.

## Bytes and work

| Option | Why not |
|---|---|
| One score, the largest share of disk, memory and CPU (reasoned) | A move that helps the CPU may fill a disk. The two are not alike: a full disk refuses writes |
| Weights in place of counts (reasoned) | Chains of a small or idle cluster weigh nothing, or noise. Counts are right there, and exact |
| **A list of gauges with dead bands, and counts last** | Chosen |

A gauge's unevenness is the sum, by capacity, of the squares of how far nodes lie outside the band. Three things keep noise from undoing a move:

1. A move must lower that sum even if the chain is 1.5 times as heavy as measured.
2. A move for a lesser reason may not raise the sum over a band half as wide.
3. The inputs do not depend on the placement. A node's amount is the sum of its chains' weights, and not what it measures of itself. Its capacity counts garbage as room. So nothing waits for a sweep, and a copy's own CPU is no reason for another copy.

The rule for full nodes, and the timer that kept them from being refilled, are gone. A full node is now only one that is far above the band.

**Measured,** with the real planner and idealized nodes (`gauge_test.go`):

| | Copies | Result |
|---|--:|---|
| 10 nodes and 60 chains of three sizes grow to 80%; one disk is a quarter of the others | 30 | 78 to 83% full |
| The same with three small disks | 73 | 77 to 83% |
| One full node, with 20 replicas | | It keeps 12 to 14, and nothing moves for the next 100 s |
| Four chains have 100 times the load of the other 36, all with one head; the loads vary by 15% | 11 | Each node has two of their replicas, and at most one head |

**Two wrong guesses,** both found by the last case.

- Any chain could at first be moved for work. The planner took chains in order of ID, so it copied idle ones off the busy nodes, and counts then moved others back: 71 copies. Now a chain must weigh a quarter of the band to be moved for work: 11.
- A new leader took every load for 0 until it had a minute of samples. Two seconds after an election it began to even out the counts, undoing the last leader's work. Now a short history may forbid a move, though it cannot cause one.

**On real processes** (`test/balance_test.go`): four nodes, one on a file system of 128 MiB and three on 512, took 300 MB of saves in two copies within 20 s. The small disk would hold three fifths of an equal share.
The first runs found two things that the idealized nodes lack:

- A copy holds its source's log for 30 s, and the log may grow fourfold meanwhile: here from 32 to 75 MiB. That lowered the source's capacity, which caused more copies. The surplus now counts as room.
- A quarter of the blob files could stay garbage right up to the reserve. One run ended with values taking 47, 40, 34 and 34% of the disks. Garbage may now take only half of the room that is left.

Two runs after both fixes refused no write, and ended at 39, 34, 34, 34% and 40, 35, 35, 34%. Garbage is in those figures, and may add up to an eighth after a drop, so the test holds only live bytes to ten points.
By `df` an almost empty small disk is 13 to 15 points ahead, since its log reaches its sixteenth first. And a disk of under 2 GiB keeps a quarter in reserve, so there 80% full has to mean 80% of the rest: before the fixes, a longer run was refused at about 72% by `df`.

Rates come from the samples that already time one request in 64, so the request path gained nothing. The price is rough rates for quiet chains, on which no decision rests.

## Order

V2 lets a member move only to the end. `nextToMove` walks from the wanted head and names the first member that it would have to skip. It needs no stored plan, and no member moves twice; a test tries every head of all 729 ways to put six members in three regions.
With one region it is the rotation that heirs already made. Tails are evened out by trying each move and looking at where it ends, since the rest of a region follows the member that moves.

A ring such as A B B C A has the same lap as A A B B C, and would put the tail beside the head. It was not built: it works only where the head's region has two members, and each further shape is one more that repairs must restore.
With four regions or more the laps of different orders differ, and the planner does not choose among them.

## A region that is out

C6 waits for at most `node-wait`, and not at all for a chain that is down to three. So a region's loss began at once to copy two fifths of most chains onto the nodes that had just taken its clients, and its return copied them back over the ocean.
Now a region is out while most of its nodes are, and for `node-wait` afterwards. Its members' places are kept for a day, while other places are filled as usual. A chain is still never left under three.
The price is three copies in two regions for that time. `picket node lost` or `drain` ends it.

## Splitting by size and heat

A hot chain is cut at the slot where its sampled requests divide most evenly. Halving its range instead would take six splits to find that all of the heat is one key, and would gain nothing by any of them.
"Most of the traffic" is 55% and not half, or noise would split one of two equal chains. A chain that has just given rows away still looks large, so it is not split for size again within ten minutes.

## The rules in full

The managers also merge a cell that has grown too small, and move nodes and chains between cells to keep them even.
An outage changes no cell, but a node that stays away for `node-wait` no longer counts, unless its whole region is out.

- With five zones or more, a chain has at most one member in each, so the nodes of a cell's smallest zones hold more.
  With five zones, add a node to every zone at a time. With six, some nodes may hold a fifth over the mean.
- With more than five replicas, a cell has up to three nodes for each replica.

| | Reason | The replica stays |
|--:|---|---|
| 1 | Its node is drained | |
| 2 | It shares a machine, a region or a zone with other members, in that order | If no node is better |
| 3 | It is outside its chain's cell | If it would overfill a disk there |
| 4 | Disks are unevenly full | Within 3 percentage points of the cluster's fullness |
| 5 | Nodes have uneven work. A write counts as ten reads | Within a fifth of the mean, or 20,000 reads a second |
| 6 | Nodes have uneven numbers of replicas | Within one |

A chain that is splitting or merging keeps its members, unless a node is drained or its disk is over 70% full.

The last three reasons move replicas within a cell, unless a disk is over 70% full and its cell cannot relieve it.

A disk's fullness is its live bytes as a share of what it can hold above its [reserve](../docs/design/storage.md#a-full-disk), so disks
may differ in size. A chain's work is its median over two minutes, so nothing moves for a rush of under a minute.

### The speed of copies

A copy comes from a member in the same region, and turns to one as soon as there is one. It runs at `--copy-rate`, and gives way to clients:

| Copy | May slow to |
|---|---|
| Any, while it delays syncs or requests | An eighth of `--copy-rate` |
| A split or merge, while it competes for a core on a node with few clients | A sixteenth of what the first row allows, or 6 MiB a second if that is more |
| One that repairs nothing, such as a split, a merge or a drain, while it competes for a core on a busy node | A thirty-second of what the first row allows, or 6 MiB a second if that is more |

### Order

The members of a region stand side by side, so that a write enters each region once. A new member joins at the end, and
the next few views put it in its place. Heads are evened out by work and then by number, within the `--home-region` if
there is one. Tails are evened out by number.

If `min-replicas` equals `replicas`, no member can change its place, so chains stay in the order that repairs leave.

### Chains that split by themselves

A chain is split once either of these has held for a minute:

- **It is large.** It has over 8 GiB, or has both over 256 MiB and a tenth of an average disk.
- **It is hot.** It has over 2,000 requests a second, and over 55% of the cluster's. With many nodes, four times an average
  chain's requests are enough, if that is also half of an average node's work.

A hot chain is split where its requests divide evenly, unless nine tenths of them are for one slot. Each split adds one to
the setting `chains`. No split starts during a restore or while too few nodes have room for it. Chains merge only [when you ask](../docs/run/growing.md).
