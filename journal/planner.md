# The planner

**Problem.** `plan.Next` must take a dead node out of 400 chains before the survivors' leases lapse, from
reports that arrive one at a time, and remember nothing that a new leader could not read back (M1).

## Whom to remove (reasoned, then fixed in `testdata/failover`)

M2 says "the largest group that can all hear each other". Taken literally it is wrong, because the dead accuse
nobody. If d and e die and only a has reported, {b, c, d, e} is larger than {a, b, c}, and the one node that
noticed is removed. Options:

1. Wait until every member has reported. A dead member never does, so each failover costs a full time-out.
2. Count votes. That fails when four of five die: the survivor has one vote.
3. Rank groups by how many of their members are *known to live*: the leader has just heard them, or a member that
   has noticed the trouble does not blame them. Act at once if a majority of the view accuses each member that is to go,
   after 0.15 leases otherwise, and after half a lease if only a minority would remain.

We chose 3. One death is decided by the third report, with no timer. The cost is that four deaths at once take half a
lease longer. The timer needs to know since when an accusation has stood, so the leader's `Observations` track that.
They are soft state: a new leader starts with none, and that only delays it.

That was not enough. It assumed that the dead fall quiet well before they are accused, but a refused connection accuses at
once, and the simulator had a survivor removed in favour of four dead members (seed 8846). Now a member goes only if one of
those that stay accuses it, or after three leases.

That still serves for deaths and partitions. For a node that is only sick, one chain sees too little: see [sick-nodes](sick-nodes.md).

## Departures from the rules as first written (reasoned; the simulator runs them)

- **Proven is inferred.** A view opens only when all its members have synced its marker, so one member's word proves
  them all. That fact is stored, and a new leader can act before it has heard everyone.
- **C3 with `min-replicas` above 1.** The rule wanted at least k members in the recovered view. But a follower with an
  empty or old disk may need a snapshot, members take none, and V2 could not drop it again: the chain would be stuck. So
  only logs equal to the best one follow, and a view of fewer than k takes no writes until learners have filled it.
  That was [a bug](bugs/core_restart_on_one_disk.md): they all follow now, and V2 can drop them.
- **C3 lists former members as learners**, since a wiped node reports only on chains that name it.
- **`node lost` is withdrawn** when the node reports again. It returns as a learner, and the next C3 waits for it.

## Copies: a window that grows

A fixed limit of four copies a node suits 5 GB chains, but a wiped node with 400 tiny chains would need a hundred
rounds. A limit of 64 would queue large copies at the nodes, where the neediest chain cannot go first. So the window
starts at four and grows by one for each copy just finished. A node that still has the data takes no window at all.

## Heads

V2 lets a member move only to the end, so a returned node becomes head when the four before it have moved. One view could
move all four, but would leave one proven member, whose death would then need an operator. We move one per view and
store the goal. Every move lowers a sum of squares, so balancing ends.

## Measured

This is from before [cells](cells.md#the-planners-rounds), which has the figures for 16,384 chains.
`go test ./internal/protocol/plan -bench Next`, 400 chains, one core of a shared 32-core machine:

| Nodes | Settled | A machine has just died |
|---|---|---|
| 5 | 1.0 ms | 2.1 ms |
| 100 | 0.9 ms | 1.4 ms |
| 2,000 | 2.3 ms | 3.2 ms |

Against idealized nodes (`testdata/balance`), heads and tails are even again 564 views after one of five nodes returns.

**A wrong guess.** Any node that still reported a chain counted as holding a copy. A node that had just died did too, by
its last report, and was made a learner in the batch that removed it. It now has to report a log.
