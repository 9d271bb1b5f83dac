# Restarting a chain from most of its disks

**Decision.** After a whole chain has stopped, waiting for every disk stays the default. The setting `restart-from=most` (rule C8) goes on
without nodes that stay away. It is off, since it narrows promise 1.

## The problem

After a power cut of everything, one machine that does not boot stops every chain that it is in, until an operator runs `picket node lost`.
On five nodes that is the whole cluster, and it is the likeliest long outage that we know of ([the bug](bugs/known_blackout_waits.md)).
The wait is forced by promise 1, which lets four disks of five come back as old snapshots. Most operators never roll a disk back.

## Options

| | Verdict |
|---|---|
| Always go on from three disks | No. Three old disks would then lose purchases, where promise 1 allows that only for five |
| Go on without exactly one member of a whole view that has no former members | A prototype of 14 lines did this. It misses two absent nodes (a zone), and any cut in which the machines stop a moment apart, so that a view has been issued |
| Count the members that are in every view in question | Built. One count covers all those views, and the managers need not remember their member lists |
| Each node syncs a counter every second, which the managers store, so that an old disk shows | Not built. It would narrow the risk to snapshots of the last two seconds, but costs each node a sync a second and the managers a commit, which a thousand nodes cannot afford (reasoned) |

## Why it is safe

Two things must hold, and the constant members give both.

- **Data.** A write commits only once every member has synced it. So any one constant member with its true disk has every acknowledged write.
- **Leases.** An absent member may be running behind a cut. Its lease lacks at most two mates' promises (L5), or `min-replicas` less one (L2). So it needs
  one of the three, and each of those waits out what it may have promised before it lets the new view open (L3).

## What went wrong on the way

- **The first version let any node with a log into the new view,** as C3 does. The simulator's check of takeovers then failed (seed 786), at first sight only
  because it counted incarnations, where a restarted node stands in for its earlier run. But reading it showed a real hole. A later view may keep three
  "proven" members with no bar (V7), and those could be newcomers whose promises the absent member never needed. Now only constant members join. The others return as learners.
- **A restart with no delay is not a power cut.** The first story started three nodes in the instant that it killed five. The manager had heard the other two
  within 0.45 leases, took them for survivors, and left the chain to them. From then on waiting is right, since those two may be serving reads. So C8 does not help if the
  machines stop so far apart that a chain has shrunk to the ones that never return.
- **Random faults seldom reach the rule:** 172 of 20,000 runs of the story. Faults there mostly end within the three leases that C8 waits. Two thirds of the runs now begin with the case itself.
  Two mutants were not caught in five minutes (counting members of unopened views, and ignoring the setting). The planner's stories in `testdata/mostdisks` and `testdata/recovery` cover those.
- **A member that was being moved to the end counted as a newcomer** (seed 29530). The power went amid the evening out of tails, and the chain waited with four of five disks back.
  That member was in the view before too, so it now counts. The story then passed 20,000 seeds.

## Measured

- The story passed 20,000 seeds, with at most two members of a view on old or empty disks.
- `TestChainsRestartFromMostDisks` kills five real nodes under load, starts three, and checks the ledger before and after the other two rejoin.

## Cost

A write that was in flight on an absent disk is set aside when that disk returns, and status names the file (C7), as after `picket node lost`.

## Independent testing

Five real nodes ran counters, with a reader on every node that checked each value against the last one acknowledged. No run lost a write or gave a stale read.

| Case | Seen |
|---|---|
| Three restart, two of them on old disks, while the other two run on behind a cut | Writes after 3.7 s in three runs of eight. The others waited until the cut healed. In the one that was read, the manager had removed the true disk first, 15 ms after the kill, and kept the two that went on, so it had to |
| The other two are paused, and wake behind a cut | Writes after 3.7 s |
| Two old disks and an empty one | It waited. Writes 3.6 s after a true disk started |
| A second power cut, after which another three start | It waited for the members of the new view |
| A second cut as the new view appears; the managers cut too; three replicas; `replicas` lowered or raised just before | Writes after 2 to 4.2 s |
| The machines stop 0.1 or 0.4 s apart, and the last two stay away | It waited, as it must: the chain had been left to those |
| The same, and the *first* two stay away | **It waited for good.** Now writes after 3.9 s |

**The fault.** The manager had removed the nodes one by one, in views that never opened, until the newest had fewer than three members. Only members of that view were counted.
But an absent node can hold nothing newer than the last view that named it, and can have a lease in no later one. So the count now runs to the newest view that names a node which is missing, or a newcomer.
That takes the view in which each former member joined, which the managers now store. The simulator's power cuts had all been in one instant. Now half are spread out, and 1,500 seeds passed.

**The check of takeovers** counts a restarted node as staying, under this setting only. That is sound: the new run gives no promise for the old view, and waits out those of the earlier one.
The checks that no deposed member can read as a view opens, or later, are unchanged.
