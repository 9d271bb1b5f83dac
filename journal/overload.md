# Overload

**The problem.** `picket drill overload` (five nodes of one core each, two reads for each write, twice the
measured capacity for 15 s) had every chain lose healthy members, "silent or cut off", within seconds. Their
repair then added to the load. Clients got 82,000 INDOUBT. All figures are single runs on a 32-core machine
that other work kept at a load of 45 to 190, so they show a direction and no more.

| Step | Members removed | INDOUBT | Slowest probe |
|---|---|---|---|
| As first built | in all 64 chains | 81,667 | 2.07 s |
| Lease messages on a connection of their own | in all 64 chains | 22,212 and 42,167 | 1.70 and 2.16 s |
| And: heads shed writes, and the planner knows of overload | none | 0 | 1.34 s |

**My wrong guess** was that the asks for promises were only queued behind entries. They were, but a second
connection did not stop the removals. Timing every step showed why: with its core saturated, a node often held a
replica's lock for 150 to 300 ms, presumably because the scheduler had set the holder aside, and a round of
asks takes each replica's lock in turn. No queue of ours can be reordered to mend that.

**What we do.**
- A node whose timers run late by a sixteenth of a lease says that it is *busy*. While most of a chain's members
  say so, the planner removes nobody for slowness, and a node that still reports only after three leases of
  unbroken silence. A node that has stopped reporting is removed as before, and so is one slow node among idle ones.
- A head refuses writes with TRYAGAIN once 32 are uncommitted and the oldest has used a quarter of its time.
  It does so only while every member answers, since in a failover the same queue commits all at once. That is why
  the second connection stays: it tells a busy chain from a broken one.

The last two were added together, so their shares of the result are not measured.

The drill later turned out to offer too little, and now doubles the load until the cluster falls behind. At that load
INDOUBT is back (19,000, beside 89,000 TRYAGAIN), and one run at a machine load of 120 removed a node. My guess is that
its reports were over a lease late, so under overload a node now counts as reporting for two. That did not cure it:
the next run, at a load of 125, removed a node from 7 chains and gave 83,000 INDOUBT. The cause is still open.

**Reasoned and not built.** Holding writes instead of refusing them releases them in a burst with no time left,
which is INDOUBT again. Counting any traffic from a node as an answer would hide a link that is cut one way.
A longer lease would slow every failover for the sake of a rare state.

**The price.** During overload a partition between two nodes takes 3.5 leases to mend instead of 0.6, and a slow
disk is put up with until the overload ends.
