# Who votes on the time of day

Rule E1. The code is `vote.go` and `voters.go` in `internal/protocol/timeofday`. [time-of-day.md](time-of-day.md) has the clock itself.

## The problem

`07516e4a` gave a vote to each peer node, and took a majority of those heard, or of one view. Independent testing deleted up to 108 of 300 rentals with
one wrong machine of three, and 23 with three of seven. The simulator had one node on each machine, and excused every run with two wrong clocks.

## The design

The clock guessed two facts that the map has: which nodes share a clock, and who ought to answer. It now reads both there. A silent voter may show any time,
which widens the range that the median can lie in. The trusted time already stayed put within that range, so small steps needed no rule of their own.
The map also names the nodes that are declared lost, in a field that older nodes ignore.

## Options (reasoned)

| Question | Chosen | Lost, and why |
|---|---|---|
| Who ought to answer | The machines of each view that names the node in the map, and at least `replicas` | *The views that it is a member of* miss the chains that have not opened, which was the bug. *Every machine of the cluster* are never asked, so a large cluster would have no majority. *Every former peer* likewise, after a rebalance. *The views alone* shrink as right machines die |
| What a machine is | `--machine`, or else the node, as for placement | *The advertised host* needs no flag. But placement ignores it, so a node's chains may all lie on its own host, and it would never hear a majority |
| Clocks that jump, but are no majority | They raise a doubt, and are never believed | *Ignoring them* sells rentals by a time that every running clock denies |
| A start with two clocks 9 s apart, and the third silent | The interval between them, as [a belief with a spread](clock-spread.md) | *No time at all*, the first choice, stopped expiry for good. *The own clock* deletes 9 s early. *The earlier one* sets deadlines 9 s early |
| One peer's trusted time | Taken if a majority shows or trusts it, or with a doubt | *Only with a majority* lets rebooted nodes overrule the one that saw the clocks jump |
| A node that has joined one chain so far, where wrong clocks are the most | Mates that are sure of another time do not carry their own clocks | *Counting the chains that it learns* makes expiry wait for copies |

## What went wrong on the way

A first version left learners' clocks out when it decided whether lifetimes must wait. The story of a sole member with one right and one wrong learner failed.
They count again, but against all voters. So that story's harness now tells the clock that the cluster has only its three machines.

A new tester then broke it three ways. A majority was asked of the interval's start [but not of its end](bugs/dusk_slow_clocks_sell_rentals_at_a_start.md).
[Lost machines](bugs/dusk_retired_machine_keeps_its_vote.md) were waited for. And [clocks 3 s apart](bugs/dusk_small_skew_stops_expiry_after_restart.md) gave no start at all.

## Cost

A node that starts while half of its peers' machines are silent expires nothing, and refuses lifetimes and writes that could see a deadline, even if every clock is right. Status says so. A survivor's only new mate no longer inherits its time, with five replicas.

## What is left

- A node hears only its peers. With few chains, or once dead machines have been replaced, wrong clocks can be most of those and yet few in the cluster.
- One peer that trusts an earlier time still puts newcomers in doubt, since it cannot be told from the only witness of a jump. That deletes nothing.
- Nodes on one host that are given no `--machine` each have a vote.
