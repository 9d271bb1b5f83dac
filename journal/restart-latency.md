# What a planned restart waits for

**Decision.** A view's first messages wait for no round. A node that returns gets its entries from the others' change feeds, and loads its keys at a [low priority](warm-mates.md).
The leading manager confirms its majority at most once a millisecond. **At the peak a restart still misses the limits on latency,** for about a second at each of three moments.

Five nodes, three managers and the generator shared twelve cores, on a machine that was so busy that even calm seconds often missed the limits.
So each change is judged by a figure that such noise moves little. All are from one run, with 50,000 players, and a timeline in quarters of a second.

## What each slow second waited for

| When | Read and write p99 on `29d0b81` | Cause | Now |
|---|--:|---|---|
| The node leaves | 117 and 93 ms; once 1 s | 480 views in 0.1 s. Then it forwards a fifth of all reads until clients ask for the map, with [about 60 under way](warm-mates.md#what-is-left) on a connection | 63 to 165 ms for reads |
| It is away | within the limits, or near | Every write needs the managers' word (W5), and heads asked again as soon as they had it. The managers took 1.2 cores | 0.5 to 0.7 cores |
| It returns | 68 and 102 ms | Each missed entry was a read of a source's log, which bypasses the kernel's cache: 31,000 reads a second at first, and 3,500 for as long as it followed. It took three cores itself | The sources read nothing |
| It joins | 52 and 74 ms | 400 views at once. It is the tail of each, so dirty reads wait until that opens | 21 and 36 ms at 400,000 a second |
| Heads and tails are evened out | 14 to 23 and 31 to 42 ms, for 2 s | A member that is moved to the end serves no read of that chain until the view opens, and replies keep their order | 4 to 11 and 16 to 27 ms at 400,000 a second |

**Our first guess was a cold cache, and it was wrong:** the node serves no read until it has loaded everything. The second was that the planner changed its mind over and over while the node was away. The managers' CPU was all heartbeats.

## Each change by itself

| Change | Measured | Before | After |
|---|---|--:|--:|
| No rounds while a view opens | From the tail's adopting a view to its opening, at 400,000 a second: median and p90 of 280 | 13 and 22 ms | 6.5 and 10 ms |
| The feed before the log | What the sources read from the disk for one return | about 100 MB | 4 KB |
| A millisecond between confirmations | The managers' CPU while a chain is short | 1.2 cores | 0.5 to 0.7 |

The gap makes a write to a short chain wait about a millisecond longer (reasoned). On a network whose round trip is that long it changes nothing.
The low priority did not show here: with cores shared among all the nodes, the one that returned still took two to three.

## The whole

`PLAYERS=50000 FOR=16s bench/measure restart-one` gave p99s of 14 and 40 ms. `29d0b81` gave 394 and 148 just before it, but 10 and 63 at a quieter time, so this proves little.
With `kill`, reads had a p99 of 41 ms against 60, and writes 834 against 862, which is the lease.
Five nodes restarted in turn at the peak failed no request. Two writes got TRYAGAIN and were sent again.

## Not tried (reasoned)

- **Let a leaving node forward more reads at once.** With 2 KiB set aside for each, in an experiment, read p99 at the leaving was 39 ms against 82.
- **Spread the 400 views over time.** Each batch stalls every deep pipeline, so more requests would be late, each by less.
- **Even out a small cluster as slowly as a large one.** The drills wait for it. A cluster of the real size already takes one chain at a time, after a minute of calm.
