# The managers' election timers

**The problem.** On a thrashed disk, `moment` took 7.3 s and once 16.7 s to resume writes, where 10 s are promised.

**The cause** is not the heartbeats, which sync nothing. An election is five synced writes in a row: the candidate's
term and its note (M3), then the voter's term and the two halves of its vote. Each is two fsyncs. A candidate gave up
after 300 to 600 ms and began a new term, so from about 60 ms an fsync no election could ever finish.

**Measured** with `BenchmarkMajorityReturns`, five tries, and a throw-away sleep in each synced write of the managers and
the witnesses. The figures are the mean and the worst time until writes resume.

| Added to each fsync | Fixed at 300 ms | 500 ms, or eight of the slowest recent writes (chosen) |
|---|---|---|
| Nothing | 0.64 and 0.69 s | 1.02 and 1.23 s |
| 75 ms | no leader, even at the first start | 4.9 and 5.4 s |
| 200 ms | failed too | 9.8 and 14.4 s |

**Reasoned and not built.** Fixed timers of several seconds would put every healthy failover past the aim of 3 s.
Keeping 300 ms as the least would save 0.4 s, but the library cannot stretch a leader's wait for its followers, so
that one must have slack from the start, for a machine that is short of CPU.

**What is left.** From the start of a manager to an opened view there are about 25 synced writes in a row. So the 10 s
hold only while an fsync takes less than about 150 ms.
