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
