# Overload

**Decision: a node that is late says that it is busy, and the planner then removes nobody for slowness.** The refusals below have since given way to [fair shares](fair-shares.md).

**The problem.** `picket-lab drill overload` (five nodes of one core each, two reads for each write, twice the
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

## At a real overload

The drill later turned out to offer too little, and now doubles the load until the cluster falls behind. INDOUBT came
back (19,000 to 83,000), and so did removals. I guessed that reports were over a lease late, and let a node count as
reporting for two. That did not cure it. `--seed 6` under `taskset` on two cores showed three causes.

1. **Old evidence.** Two members were removed as slow 3 s *after* the flood. The others had stopped saying "busy", but
   a call of "slow" takes longer to fade. The planner now remembers an overload for five leases.
2. **Shedding was off when it was needed.** It required every member to have answered the last ask, which under
   overload is rare. A member that has been late for longer than a sudden death could explain now counts as answering.
3. **Lease rounds waited for locks,** about twice as long as for the CPU. Go sets a goroutine aside after 10 ms, and
   one that runs a pipeline of writes is then likely to hold a replica's lock (reasoned). On a busy node it now yields
   every 32 writes or so, outside the lock. A node that is not busy pays one atomic load.

One run each, side by side, on two cores each. Other work shared those cores, so the rates say little.

| | Served a second | INDOUBT | Rounds over 100 ms late | Their wait for locks | Slowest probe |
|---|--:|--:|--:|--:|--:|
| 1 | 33,000 | 34,730 | 188 | 28 s | 1.78 s |
| 1 and 2 | 55,000 | 0 | 238 | 32 s | 1.77 s |
| 1, 2 and 3 (chosen) | 86,000 | 0 | 64 | 9 s | 1.00 s |
| And readers of entries yield too | 56,000 | 51 | 76 | 10 s | 1.54 s |

The chosen code then passed on two cores, on 32, and on eight shared with 24 spinning processes (1,147 INDOUBT
beside 98,000 TRYAGAIN). The removals as *silent* at a machine load of 125 were not seen again, before or after the
change, so that 3 cures them is an inference. A node that gets no CPU for two leases is still removed.

The sockets' raw system calls do not wake Go's monitor thread, which preempts and polls the network. They cannot
starve the rounds, since it never sleeps past the next timer, and the ticker always has one (reasoned).

**Reasoned and not built.** Holding writes instead of refusing them releases them in a burst with no time left,
which is INDOUBT again. Counting any traffic from a node as an answer would hide a link that is cut one way.
A longer lease would slow every failover for the sake of a rare state.

**The price.** During overload a partition between two nodes takes 3.5 leases to mend instead of 0.6, and a slow
disk is put up with until five leases after the overload. (Without overload, that partition now takes [two leases](sick-nodes.md).)

## Overloaded nodes that did not say so

With the whole drill on two slow cores, healthy members were removed in 11 of 64 runs, with [rounds](links.md) or without. The nodes' logs showed that few of them
had called themselves busy at the time. Only the ticker's lateness counted, and since [mailboxes](long-writes.md) it leaves its work for a locked replica and is on time.
A long wait in a mailbox now counts too. In runs side by side the drill then failed 0 times in 48, against 6 in 48, and later 0 in 32 with the event loop (measured).

## A cold cache under thousands of connections

The permits below, and the yield every 32 writes above, have since given way to the [event loop](event-loop.md), which also sheds reads.

`bench/measure unpipelined` sometimes changed views with no fault: in 4 of 7 runs of `2aab313` and `7238af2`, and in 2 of 9 of `267d1bf`. A node was removed as silent
in the first second of traffic. Timing the lease rounds showed that they started on time and then took up to 0.7 s. Each of a node's 800 connections was missing the cache,
so all were ready to run, and a round that met a taken lock went to the back of that queue (reasoned, from the cure).

A client's read now takes one of 32 permits at its first miss (`837a947`), so the rest are parked. A head's own misses take none, since it holds its replica's lock.

| Five starts of each, alternating (measured) | Rounds of over 80 ms | The longest, ms | Read p99 in the third second, ms |
|---|---|---|---|
| Before | 13, 10, 8, 9, 13 | 526, 665, 629, 287, 490 | 10, 9, 10, 9, 14 |
| With permits | 0, 2, 1, 1, 1 | under 80, 103, 163, 93, 90 | 19, 23, 13, 14, 9 |

So the cold start seems to last a little longer. Once warm, three pairs of `unpipelined` were alike, and no view changed. On `small-cache`, two pairs cost 5 and 9% more CPU, and three
more in the other order were within 3% either way. The machine was noisy. The price, reasoned: 32 long scans of uncached keys hold up every other miss, and a disk that wants more than 32 reads at once does not get them.

I first suspected the [quicker redial](lease.md), until the older build did the same.

A reviewer found what it leaves open. Reads of several keys, and SCAN, take no permit, so thousands of connections of cold MGETs could do the same harm (reasoned).
And a connection may wait for a permit while it has a turn, as it always could for the disk.
