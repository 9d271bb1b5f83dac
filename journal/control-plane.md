# Between nodes and managers

## The problem

2,000 nodes must each report a few times a lease and hear of their own chains at once, for less than one core
of the leader. They must find a new leader quickly even when the old one is paused, and so closes nothing.

## The choice

Only one design was built. The reasons against the other are reasoned.

| | Poll the leader | A stream to every manager (built) |
|---|---|---|
| A paused leader | each node waits out a time-out, which must be long enough for a busy one | the new leader says so on its streams; the highest term wins |
| Order of reports | needs sequence numbers, across restarts too | one stream a node counts, and it is in order |
| No majority | the survivor knows nothing | nodes report to all, so `picket status` and the page stay live |
| Cost | an HTTP request a beat | a line a beat, but followers hold 2,000 streams too |

A report that has not changed is not sent again. A map goes out as the chains that changed since the node's version,
encoded once for each such version: at once to those chains' nodes, and to the rest within 100 µs times the number of nodes.

## The library's VerifyLeader does not answer W5

W5 needs a majority confirmed *after* the write arrived. In hashicorp/raft 1.7.2, `verifyLeader` registers the question
with each follower's replication, and any answer that arrives next counts, even to a request that left earlier (read in
its source). So the transport numbers each request as it leaves, and only later numbers count. `VerifyLeader` is
still called, because it sends heartbeats at once. See `TestMajorityIgnoresAnswersToEarlierRequests`.

## Measured

On a 32-core virtual machine that other work kept at a load of 50 to 160, so read these as upper bounds.

A bare majority starts after an outage in which a node died, so that all 400 chains need a new view. They all take
writes after 0.86 s on average and 1.22 s at worst, of 8 tries:

    go test ./test -run '^$' -bench MajorityReturns -benchtime 8x

The rest is from a throw-away program with three real managers, and real sessions with pretended replicas in one process.

| | 5 sessions | 2,000 sessions |
|---|---|---|
| Leader, cores | 0.07 to 0.08 | 0.53 and 0.67 |
| Each follower, cores | 0.03 to 0.04 | 0.30 to 0.39 |
| One session, share of a core | about 1% (400 replicas) | 0.06% (one replica) |
| A W5 question, median | 0.6 to 0.9 ms | 0.7 to 0.9 ms |
| From the evidence until `status` shows all writable (polled every 100 ms) | 0.13 to 0.17 s | 0.26 to 0.48 s |
| Leader paused, until a question is answered again | 0.43 and 0.74 s | 0.88 and 1.72 s |

At first the managers answered every heartbeat, and the leader took 0.81 cores (one run). They now answer about one a second.

From the first report until 400 chains were whole took 7, 17 and 33 s with 2,000 sessions. That one process decoded
every session's copy of each early map, so the figure may say more about it than about the leader. It was not profiled.

An idle leader of `picket dev` first took 12% of a core, and 6% once the planner's tick stretched while nothing changes
and Raft's commit timer was slowed. Most of the rest is wake-ups for Raft's heartbeats, which the library fixes at a tenth
of the election time-out. That was 300 ms for all the figures here, and is [now 500](election-timers.md).
