# Waits that follow distance

**Decision.** Members time their own asks, the managers store one round trip for each pair of regions, and `view.Timing` adds to each wait the trips that its work takes.
In one region every sum has a zero in it, so those waits are what they were.

Every figure here is from one run on three cores of a busy machine, with data folders in memory, unless it says otherwise. Trust the counts of trips over the milliseconds.

## The problem

With the default lease, an answer later than 125 ms was sickness. At 70, 140 and 200 ms, two of the far site's three nodes were quarantined by the end of `init`.
With a lease of 2 s, a site's loss stopped writes for up to 14 s, short chains' writes took 760 to 960 ms, and the window of writes passed 9,200 a second.

## The rig

`lab/wan` has a relay for each region, and a process dials through its own. The relay delays each read by half a trip, and a dial by a whole one.

| Option | Why not |
|---|---|
| Network namespaces and netem | They need root |
| The drills' injector, inside each process | It would put a remote control for faults into the deployed binary, and its pipes bypass the sockets' fast paths |
| A proxy in front of each process | It cannot tell where a caller is, since all come from 127.0.0.1 |

What it leaves out: TCP's slow start and its smaller window after a loss, any limit on bandwidth, and the time-out of a connection that is cut. **So it says nothing about the rate of one real TCP stream at 0.1% loss**,
which with a loss-based congestion control is well under 1 MB/s at 220 ms (reasoned). Clients and commands reach every node at once. To try a backup from afar, a throw-away build dialled through a relay.

## Measuring

A grant already returns the time of its ask, so no message was added. A replica keeps a minimum that drifts upward, a node reports the least for each region, and the planner stores the median.

- **Not each link's own minimum,** which was the first idea. A node that is slow from its start would set its own standard. Against its region's figure it is judged as before.
- **Not the kernel's figure,** which ends at a proxy.
- **Before the first measurement** there must be views, and nobody may be quarantined meanwhile. So the planner assumes 280 ms as soon as it sees two regions.
- **The least lease** is 3.5 trips (reasoned): a promise is a trip old when it comes, a resend costs another and 200 ms, and a beat and the drift take a sixth of the lease.

## A short chain's writes

W5 wants word of a majority that is newer than the write. With the survivors 220 ms apart, the write itself takes 220, and the aim is 1.5 times 234.

| Option | A write takes (reasoned) | |
|---|--:|---|
| As it was: head to leader to follower, one question at a time at each step | 660 and more | |
| Ask all managers directly, then write | 440 | Misses the aim |
| Write at once, and hold only the reply | 220 | After the majority has gone, some writes are applied that promise 4 says are refused |
| A lease on the majority | 220 | The same, and they are acknowledged too |
| **The managers keep asking each other, and a node asks its own region's** | 335 | The answer that a write needs is already half way. **Measured: 337,** and 248 with survivors 160 ms apart |

The price is an assumption: an answer is dated half a trip after its question. It affects only promise 4, by the route's asymmetry, and a margin of 1/64 of a trip was added after those runs.
The old path still runs beside it, for a region with no manager.

## Losing a region

A commit of the managers was three trips, because of the notes (M3), and a failover needs two. The first design's estimate for the worst case was 7.2 s. These were made together, so each one's gain is reasoned, but for the last:

| Change | Gain |
|---|---|
| A new leader whose state has its whole log skips the barrier | 1 to 1.5 s |
| Followers keep a spare connection to each other | 0.44 s, and 0.66 with TLS |
| Of two that pass each other's pre-vote, one gives way | A split vote, of 1.6 s or more, in about half of the elections |
| The leader lets a trip's reports gather | Measured: 5.3 and 5.5 s became 4.7 and 5.0, and with the leader elsewhere 4.3 became 3.5. The first chain to open had taken a commit for itself |

A region's processes were frozen, and clients elsewhere tried every chain:

| Lost | The others are apart | Leader | Reads again | Writes again |
|---|--:|---|--:|--:|
| us | 220 ms | lost | 1.2 s | 4.7 and **5.02 s** |
| us | 220 ms | elsewhere | 1.2 s | 3.5 s |
| eu | 160 ms | lost | 1.1 s | 4.6 s |
| asia | 80 ms | lost | 1.1 s | 2.7 s |

Under the drill's 16,000 operations a second, the worst case took **6.25 s, and then 5.3.** Between those runs, status stopped calling distant managers: the drill polls it, and every note had queued behind such a call.
**So the aim of 5 s was missed in the worst case,** until the [changes below](#independent-testing). What was left was Raft's random wait of 0.5 to 1.5 s, and the notes.
For a while the drill printed these times, and held the cluster only to 10 s. Its first draft had the aims as limits, and showed 6.95 s before reports were gathered, by probes that also wait for the nodes which are cut off. It now writes through the survivors.

The drill failed once at full load: after the majority's return, the last chain took a write in 3.44 s, where drills aim at 3. The survivor sat out a long round of pre-votes, and the returning manager waited for its own timer.
A candidate now keeps trying a manager that is down. That gave 2.73 and 2.89 s, of which the probes' own pace is about 0.7.

The library cannot change how long a leader waits for its followers, 500 ms, and one lost packet outlasts that. Its rounds that carry the commit index take a second connection, so with `--region` they come every 50 ms.

## Clients

Stock clients read from masters, or from any replica. Listing the near replicas first would have helped few of them. So a node lists only its own region, and a write pays one local hop more.
Scans made that harder: each region's first member is now a master, and is remembered as a former head.

## Reads and writes

| Median and p99, ms | 80, 160 and 220 | 12, 50 and 60 |
|---|--:|--:|
| A clean read, in each region | 0.4 / **6.3 to 7.4** | 0.3 / 3.0 to 3.8 |
| A TXN from the head's region | 237 / 246 | 66 / 72 |
| From the other two | 320 / 334, and 460 / 469 | 80 / 85, and 128 / 133 |
| A transfer, least and most of nine | 940 to 1,490 | 240 to 420 |
| The hot key, with 840 writes and 30,000 reads a second: a read beside the tail | 0.5 / 4.9 | 0.3 / 2.9 |
| The same, 80 and 160 ms from the tail, or 12 and 50 | 83 / 92, and 166 / 176 | 13 / 19, and 53 / 58 |

Three clusters shared the three cores in that run. No read of the hot key was older than a write that had been acknowledged.

- **A standstill (R6) is useless from afar,** and harmful: a member that had heard of one kept a single question in flight, so a read waited for up to two trips. A longer standstill would give local reads, and add over 110 ms to the chain's writes. It was not built.
- **Clean keys passed for dirty.** At the peak a chain has about 90 dirty keys, in a table of 512 places, and 122 of 10,000 clean keys waited for the tail. With buckets of four places, under 20 do.
- **25,200 TXNs a second** from three regions, with five replicas, were carried with no error: medians of 450 to 510 ms, where replies wait in order behind the farthest head, and the cores were 96% busy.
  With IDs that are not UUIDv7 the cores were full and the queues grew. The store's full purchases reached 19,000 a second on those cores.
  A first try reached 6,700, and the window was wrongly suspected. It had two connections, and each may queue 4 MiB.

## A long run

Thirty chains on six nodes carried 500 operations a second for 28 minutes, with 10 ms of jitter and 0.1% loss, on the cores that the runs above were filling.
There was no quarantine, no view change, no election and no INDOUBT. In one second, 17 reads of dirty keys got UNAVAILABLE, because a member counted as silent. Two losses in a row on one link would do that (reasoned). The ledger was correct.

## Independent testing

### The worst case

The drill holds a region's loss to 5 s again. To find the time, `us` was frozen with the leader, under light load, while 60 writers tried every chain. Up to six clusters shared three cores.

| Where the time went | Change | Measured |
|---|---|---|
| The library looks at a follower's timer at random, and a refused pre-vote waited for the next round | Look when the wait ends, and ask again | Followers stand after 0.4 to 0.6 s |
| A note queued behind a refresh, and a voter's note took a trip | A second sender; the voter notes the term at the pre-vote | A leader after 0.9 to 1.25 s. **But the last write still came at 4.8 to 5.2 s** |
| Views open up to three trips apart, so the last chains needed a third commit | A round waits for them, four trips at most | 4.3 to 4.4 s |
| The first decision waited for the empty entry's commit | They go together | That commit fell from 0.97 to about 0.7 s. Five runs: **4.1 to 4.4 s** |

At the drill's full load the same case took 4.03, 4.04 and 4.27 s, and writes then took 1.41 to 1.45 times the usual. The majority's return took 1.52 to 1.76 s, with survivors 160 ms apart.
A write that ends INDOUBT at 3.5 s and is repeated comes to about 4.1 s, so quicker managers would now gain little.

- **Still over the aim then:** a leader that is lost during a commit. Its successor needs the barrier, and led after 2.2 to 2.4 s. Writes took 5.05 s, and 5.8 and 6.3 s with six clusters on the cores, before the race below was mended.
  Sending an entry while the leader's note travels, and holding only the reply, would save a trip in each commit (reasoned). That was [built later](#entries-beside-their-note).
- **Failed: the candidate noted its term at the pre-vote too.** That term never came, the manager restarted with it as its floor, and it refused the next vote. The drill caught that, at 3.19 s against 3.
- **Failed: gathering before the round.** A report could come between the look and the round, and take a commit for itself (reasoned from two slow runs). The round now judges its own changes.
- **The probes were the wrong clock for the majority's return.** They repeat old requests at random, and took 0.8 to 2.1 s to cover chains that took writes. The drill now writes to every chain, with the same 3 s.

### A second connection

In the first whole run of CI, the drill took 5.89 s against its 5. Its logs were gone, and I guessed at a leader that was lost during a commit. Six more runs showed something else.
In one, the new leader stepped down after 0.73 s, and led again 2 s later. In the other five, its first commit took 0.70, 0.76, 0.90, 0.90 and 1.33 s.

A leader needs two connections to a follower at once, for heartbeats and for entries, and it had one spare. Whichever came second waited two trips for a dial. If that was a heartbeat, it could outlast the library's 500 ms.
With three spares, five runs that lost `us` took 0.69 to 0.74 s for that commit, and 4.03 to 4.06 s in all. The drill was not changed. That this was also the cause in CI is inferred.

### Promise 4

With a region dead, the other two managers were cut from each other alone, by a relay for each process. A write left every 2 ms.

| The cut | Writes taken that left after it | The last |
|---|--:|--:|
| Both ways | 0 | |
| One way, and then the other | 11 and 9 | 82 and 97 ms |
| Both ways, on a route of 22 ms out and 198 back | 3 | 20 ms |

One region never uses this path. Asking only after the write has come would close the window, and take 440 ms where the aim is 350, so it is now a stated limit.
One fault was mended: eight answers in 40 ms counted as a measurement, so one stall at a connection's start could widen the window by half its length.

### What held

- ioredis in each region, through a region's freeze and return, `--home-region` and a node's death: no stale read in 2,901, and no fault in 1,789 pipelines, 931 WATCH rounds or 14 tours.
  `DBSIZE` was off in 14 of 185 sums, all while masters moved, as the manual allows.
- A roll from `f1a3a4a` with `--region`, then `picket upgrade` at 24, 48 and 66 ms, and a region's return after 50 s with `--feed-retention 1s`: no stale read, and each chain entered each region once.
- Three minutes with 10 ms of jitter and 0.3% loss: no follower gave up on its leader.
- The status page, in Chromium.

The kernel had no netem, so real TCP under loss is still unmeasured. Nor was redis-py tried.

## Entries beside their note

**Decision.** A leader sends entries, and a candidate asks for votes, while its note travels. Only the answers wait for it (M3).

At 4.05 s, the drill had less slack than one more commit takes. The timeline, with `us` and the leader lost, and a trip of 220 ms between the others:

| Step | Before | Now, from the logs |
|---|--:|--:|
| A follower gives up on the leader | 0.5 s | 0.5 s |
| Pre-vote, note, vote | 3 trips | 2 trips, 0.44 s |
| The nodes turn to the new leader | | 0.15 s |
| The views commit | 0.7 s | 0.46 s |
| They open, and are reported (by subtraction) | | 0.5 to 0.7 s |
| That they opened commits (not logged) | 3 trips | 2 trips |
| The map, word of a majority, and a write from the other region (reasoned) | | 0.55 s |

The note stands in for a disk, and Raft allows a leader to write its disk while it sends, as long as it does not count itself before. A candidate is different in one way.
The library repeats a vote for the same candidate and term without looking at the log again. So a candidate that forgot its term could come back to it with a shorter log, and the request still waits for the note of the log (reasoned).

That alone would have gained little in a commit (reasoned). The library has one append under way at a time, and between regions an empty one nearly always is. The wait for the note had hidden the wait for that.
So an append with nothing to decide now gives way as soon as the log grows. That replaces the special case for a new leader's empty entry. The two changes were measured only together.

`CHAINS=12 bench/regions loss`, with three to six clusters on three cores:

| Writes resume after | Before | Now |
|---|--:|--:|
| At rest | 3.71, 4.61 s | 3.13, 3.20, 3.25, 3.26 s |
| Amid a commit, whose command then asks the new leader again | 7.80 s | 4.40 s |
| Amid a commit alone | not run | 3.47 s, and **4.21 s** with 60 chains |
| At 12, 50 and 60 ms, at rest and amid a commit | not run | 1.36, 1.51 s |

In the run of 4.21 s the views had committed after 2.0 s. The rest was not traced: it fits a write that was given up at 3.5 s, and repeated.
A first try at "amid a commit" froze the leader before the command had reached it, and gave 4.16 s before, and 2.96 and 2.98 s now.
The unchanged drill, at a quarter of its full load, took 2.93 s. Writes then took 342 ms, which is 1.46 times the usual 234.
In the recorded check, while chains split and merged, four losses took 2.9 to 3.9 s, where it had seen 6 to 9.

| Not built (reasoned) | Why |
|---|---|
| The leader writes the follower's note for it, so that a commit is one trip | If the entry then survived only at a dead leader, the follower's floor would refuse every candidate |
| No second commit | A short chain would acknowledge writes that a restart from its former members lacks (W5) |
| Planning before the barrier, after a loss amid a commit | It would save 0.45 s, but the planner would work from a state that may never commit |

## The remaining targets

One run each, at 80, 160 and 220 ms unless it says otherwise. Every ledger was correct.

| What was run | Outcome |
|---|---|
| 22 minutes at 300 operations a second, with 20 ms of jitter and 0.1% loss, on `f119db84`; and 5 minutes on `71bca312`, with leases by pairs | No error, quarantine, view change or election |
| Transfers from all six nodes, two backups, an archive and the feed, while 6 chains split into 12; default flags, 10 ms of jitter and 0.1% loss | No error. All 428 transfers were DONE, in a median of 0.96 s and at most 3.1, and the feed had 428 deliveries. The split took 9 s. The commands themselves were not behind a relay |
| A region dead for 15 and for 45 s, with a node wait of 3 s | No place was filled. It was back in 6 and 10 s, on the same nodes, and the node whose log was read had copied nothing |
| The same, with no feed, and the logs emptied by `picket purge` | Back in 9 s, on the same nodes, by copies |
| The same, with 600 values of 1 MB in the logs | **Back in 51 and 64 s, and with 6 of its 10 places.** See below |
| A roll from `f1a3a4a` into regions with a lease of 3 s, `picket upgrade`, and then a lease of 1 s | No error from the upgrade on, and each chain entered each region once. While nodes restarted at format 8, whose waits ignore distance, 13 writes were INDOUBT |
| 1,500 purchases a second, beside clean reads | The reads' p99 was 3.4 to 4.0 ms. At 12, 50 and 60 ms, on busier cores, it was 5.5 to 6.2 |
| The hot key, with 278 writes and 3,000 reads a second from each region | All carried, and none stale. Reads took 0.6, 82 and 225 ms, with a p99 of 232. At 12, 50 and 60 ms they took 0.8, 14 and 63 |

- **A learner's gain is counted in entries.** It fetches a MiB in each trip, so it passed four large entries a second while its chain added 25 small ones. After ten leases it counted as stuck (C6), and a spare nearby finished first.
  Chains still lay 2+2+1. Counting the lag in the entries' time would tell the two apart (reasoned), but [bytes were counted instead](#a-learners-gain-in-bytes).
- **The hot key's reads first took 3.6 s in one region.** Reading at a member cured that. The likely cause is that a forwarded read sets 64 KiB aside, so a connection has about 60 under way, and each waits for the tail.

## Independent testing of the notes and the streams

Nothing broke. Each was one run on real processes, on crowded cores.

- **Managers on old and empty disks,** at 80, 160 and 220 ms, while a setting was changed without a break. In 33 rounds, a manager was killed within 150 ms of a write to its log, and came back on an old copy or with none.
  It was the leader, or the first or the second to write after the leader had been killed. No acknowledged change was lost, and all was well again within 3.2 s.
- **Pipelines through a node outside the chain,** of 3 MB reads, 320 KB writes with as large a reply, and counters. A node was paused every two or three seconds, for 0.5 to 1.8 s, while 2 chains were told to split into 8 and merge again.
  All of 53,000 replies in one region, and of 28,000 in three, were whole, current and in order. The longest wait for one was 1.5 s and 5.5 s.
  In one region four connections were closed, which is how a reply ends if its member falls silent part of the way through.

The simulator's voter never repeats a vote, as the library's does. So only `TestARequestTravelsBesideItsNoteAndItsAnswerWaits` shows that a request for a vote waits for the log's note.

## Clean keys taken for dirty

**Decision.** Between regions, a read that the gate stops gets a second look, in an exact set of the dirty keys (R1). Reads in an outage had that already.

[Some runs](bugs/regions_clean_reads_wait_a_trip.md) gave clean reads a p99 of one trip to the tail. We suspected the leases, but the sum is against that:
a promise counts for 969 ms, is 220 ms old when it comes, and is renewed every 125, which leaves 624. A throw-away build then logged why each such read waited.
All 4,674 had their lease, and none had a dirty key. A sample had 220 to 265 dirty keys, half of them receipts, and 14 to 23 of the 128 buckets had overflowed.
The table had been sized for 90. Another run had no such read at all, presumably since it depends on which busy keys share the bucket.

| Not built (reasoned) | Why |
|---|---|
| A larger table | Every replica pays in memory, and the fault returns at a higher rate |
| A table that grows | It must also shrink, under readers that take no lock, and it is still not exact |
| No receipts in the table | It only halves the count, and some reads look at receipts |

The set is made only when a read needs it, and is dropped within a lap. The price is that those reads take the replica's lock. An entry of over 8,192 changes, or a release, still makes every key dirty.

`FOR=9s bench/regions speed` on a quiet machine of 32 cores, in turn. The two clusters ran side by side, on 20 and 12 cores. The host's wait was 0.9 to 5.2 s a run.

| Clean reads' p99 in the worst region, ms | `331bd2c7` | `67896a9c` |
|---|--:|--:|
| 25,000 purchases a second, 60 chains | **224.4**, 1.4, 1.6 | 1.4, 1.6, 1.4 |
| 5,000 a second, 12 chains | **222.5, 217.1, 218.7** | 0.9, 1.0, 0.8 |

Purchases and the hot key took the same in both, and so did the CPU: 431 to 459 s before, and 424 to 442 after.

## A learner's gain in bytes

**Decision.** A learner also gains when it has fetched more bytes than its chain has added (C6). Each feed carries its source's count of applied bytes.

A fetch is limited in bytes, so those tell whether a learner will arrive. The lag in time, which was the first idea, also grows if a burst was written faster than it is fetched (reasoned).
Counting any progress as gain would keep for ever a learner that its chain outruns.

`CHAINS=6 WRITES=150 bench/regions return`, one run each: before, 4 places went to other nodes, and now none. The region was back in 32 and 31 s.
Two earlier pairs of runs showed no difference, since they had the default `--node-wait`. For those five minutes after a return, the region's places are kept anyway.

## The targets again

One run each, with the two changes above, on five cores that up to three clusters shared.

| What was run | Outcome |
|---|---|
| `CHAINS=12 bench/regions loss` | Writes resumed after 3.22 s at rest, and 4.26 s amid a commit. At 12, 50 and 60 ms, after 1.38 and 1.41 s |
| The drill, at a light load | Writes took 234 ms; 249 without `eu`, and 340 without `us`, which is 1.45 times as long |
| `speed` at 12, 50 and 60 ms | 25,000 purchases a second, in a median of 132 to 142 ms. Clean reads had a p99 of **5.5 to 6.3 ms** |
| A roll from `f1a3a4a` with a lease of 3 s. Then under load, with 10 ms of jitter and 0.1% loss: `upgrade`, a lease of 1 s, two backups, an archive, the feed, transfers, and a split of 6 chains into 12 | All worked with default flags, though the commands were not behind a relay. All 403 transfers were DONE, and the feed had 403 deliveries. In the 2 s after the upgrade, while chains were put in the regions' order, **2 writes were INDOUBT,** and the load generator dropped 44 requests |
| `CHAINS=30 WRITES=300 FOR=2m bench/regions calm` | No error, but **it failed on one view change:** the new cluster evened out its tails, 2 s after it had opened. The measurement now begins 15 s later. It then had no error, view change or election, at 1,500 operations a second |

## Independent testing of the exact set

This is reasoned from the code, by someone who did not write it. It found no stale read. No run was aimed at the set amid splits.

- The set and the gate take their keys from the same effects, up to the same mark. Where the gate takes an entry to touch every key (a release,
  or a huge entry), so does the set, unless a mate is silent. So the set drops only the gate's false matches, whatever the command.
- The set is forgotten once its first entries are applied, so it never points below the log. It is cleared when a view closes the gate, before entries can be cut.
- `bench/regions calm` is as strict as it was while the load runs. It now misses a view change of any cause in the 15 idle seconds before that.

## A far source beside a near one

Of the 96,000 seeds at `e3e3584e`, seed 17099 failed: a chain was still short a minute after the faults had ended.
We first suspected the new count of a learner's gain, wrongly. A node with an empty disk became a learner in the very round in which its neighbour joined.
The neighbour was not yet proven, so the source was in another region, and a source was changed only if it left the chain. The learner gained 32 entries a second while its chain added 14.

A learner now turns to a source in its own region once there is one. With the same seed, and the same story up to then, the two chains were whole after 3.7 s, where one had taken 37 s and the other was not done.
Making the learner wait for its neighbour's proof would have needed a timer, for the case that the proof never comes. Nobody else has tested this change.

## Thirty calm minutes

`CHAINS=30 WRITES=300 FOR=30m bench/regions calm` at `ead9cac8` carried 1,500 operations a second, with 20 ms of jitter and 0.1% loss. There was no error, view change or election, and the ledgers were correct.
For six of those minutes, other work overloaded five of its seven cores. The full hour has not been run.

## Details for operators

- Five replicas lie 2+2+1 in three regions, and 3+2 in two. There, the chains that had three members in a lost region wait for an operator, and all do if it had most of the witnesses (M11).
- If a chain has no member in a region, a node there forwards all its requests, and refuses `DBSIZE`. A large reply then takes a round trip for each MiB.
  A stopping node that leaves a chain so gives its clients another region's map.
- After a one-way partition, or on a route that is slower one way, short chains may take writes for up to half a round trip longer than the managers have a majority. Those writes are as safe as any other.
- A returning region fetches up to a MiB for each chain in each round trip. Once `--node-wait` has passed since the return, a node that has not gained on its chain for ten leases may lose its place to a spare node.

| | Takes | At 80, 160 and 220 ms | At 12, 50 and 60 ms |
|---|---|--:|--:|
| A read of a key that is not being written | no trip | 0.4 ms | 0.3 ms |
| A read of a key that is being written | a round trip to the tail, at most | up to 225 ms | up to 65 ms |
| A write from the head's region | a lap | 237 ms | 66 ms |
| A write from elsewhere | a round trip to the head more | 320 to 460 ms | 80 to 128 ms |
| A write from the head's region, while a region is away | 1.5 round trips between the other two | up to 350 ms | |
| A `TRANSFER` with no further payee | three writes | 0.9 to 1.5 s | 0.25 to 0.4 s |
| The longest that a request is held for a chain in trouble | 1.5 s, seven trips and two laps | 3.5 s | 2 s |
| The longest that a backup's or an archive's cut holds writes | `--hold` and 1.5 trips | 380 ms | 140 ms |
