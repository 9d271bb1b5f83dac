# Expiry

**Decision.** A deadline is data, and expiry is an ordinary delete that the head logs. Reads never look at a clock. A write that comes before the head has got round to a key
deletes it first. The time is the head's, held to the median of its members' clocks. [docs/use/expiry.md](../docs/use/expiry.md) is for users, and the rules are E1 to E4 in [the protocol](../docs/design/protocol-features.md#time).
Each node has since got [one clock](time-of-day.md), in place of a judge in every replica.

## The problem

Rentals, passes and daily rewards need deadlines. A Redis replica hides a key by its own clock. With five replicas that all serve reads, that shows a key as gone on one and then there on another,
which breaks linearizability. And a master whose clock jumps a year deletes every paid entitlement for good.

## When is a key gone?

Only the last of these was built. The simulator has the first as a mutant, and catches it in its first seed.

| Option | For | Against (reasoned) |
|---|---|---|
| Each read compares the deadline with its replica's clock | exact, no entry | a key can come back; a wrong clock hides paid goods |
| A read that meets a passed deadline goes to the head as a write | exact, and safe | every field read must look for a deadline; a read changes its kind in the middle of a pipeline; reads fail while the chain cannot write; a season's end sends all reads to the heads |
| The log carries a clock, and reads compare with that | a million keys go with one entry | each tick makes every key dirty; every command must filter, and counts such as HLEN are no longer stored |
| **Gone when its delete commits; writes do not wait for that** | reads and their code are untouched, and WATCH, the feed and backups need nothing new | a read may show a key late: 125 ms as a rule, and 20 s in the case below |

What spends an entitlement is a write, and writes are exact. So the price falls only on what is displayed.

## Whose clock?

The horizon had its own defence, a limit of twice the true speed. That would not do here: a rental would still end in half its time, and after a long power cut deadlines would lag for as long again.
The members already exchange promises eight times a lease, so each now carries a time of day, at the cost of ten bytes and no message.

- A plain median would make right clocks jitter by the network's delay. So each reading is an interval, from the ask to the answer, and the head keeps its own time if that lies within the medians of the ends.
- The time is not forced to be monotonic. Nothing needs that, and one bad hour on most clocks would otherwise stop time for a year.
- **A wrong guess:** the first version read the time of day inside an event, and subtracted the event's time, which can be tens of milliseconds old on a busy node. That made right clocks look fast.
  Reading the code for the drill's 10 ms limit showed it. The node now measures the offset between its two clocks itself.
- A chain with fewer than three members cannot vote, so it goes on by its steady clock. Without that rule the simulator lost a rental at seed 1,372.

## Finding what is due

A key's deadlines are fields of that key, so DEL drops them in one step. The key has one *alarm* in the chain's schedule, no later than any of them.
With one row in the schedule for each deadline, deleting a hash would have had to visit every field, or leave an erased player's name behind. Putting a deadline off writes one field, and leaves the schedule alone.

A bit in a key's header says whether it has an alarm, and the head keeps the schedule's first alarm in memory. So a purchase and the hot reads take the same lookups as before (`TestCostDoesNotGrowWithTheCollection`).
The exception is an HSET that only overwrites, which now reads the header. While the head is behind, each write also looks for its keys' alarms.

## A million keys at once

`bench/expiry`: five nodes and 400 chains on 12 cores, with the workload beside it. **Every figure is noisy:** the other 20 cores had a load average of 60 to 240, and some runs missed the limits before the deadline too.
The data was in memory (tmpfs), except in the first row. The p99s are of all 40 s, of which expiry took 19 to 20.

| Pacing | Operations a second | Reads p99, ms | Writes p99, ms | Limits of 5 and 25 ms |
|---|---|---|---|---|
| Pay after each batch (`9c8a2f1`), on a shared disk | 50,000 | 7.9 | 61 | missed, also before the deadline |
| The same | 50,000 | 4.5, 36, 8.9 | 19, 97, 34 | kept in one of three |
| **Book before each batch** (`098da15`) | 50,000 | 3.3, 6.0 | 15, 21 | kept in one of two; the other missed before the deadline too |
| The same | 150,000 | 22 | 53 | missed |
| The same, at half the pace | 150,000 | 49 | 97 | missed, also before the deadline |

Paying afterwards let all 400 chains start at the same instant, and the slowest requests of one run all fell 0.1 s after the deadline. Booking first spreads that start.
In the quietest run, each second's read p99 rose from about 1 ms to between 2 and 5 ms while keys expired, with one second at 38. No request failed in any run.

On a 32-core machine of its own, with a real disk, one run of `32a7082` at 50,000 a second kept the limits: p99s of 2.7 and 23 ms, and no error. The keys went at an even 51,000 a second.
The writes' margin is thin, and at least one second had a p99 of 42 ms. The peak of 625,000 a second has not been tried.

60,000 values of 10 KB expired together on each of five nodes. Their blob files fell from 573 MB to 29 within 10 s, and to nothing within 40. The change feed kept its own copy, for its retention.

A node's heads delete 10,000 keys a second between them, and up to 40,000 while the deletions commit quickly. So a million
keys take 6 to 20 s on five nodes, and at least 25 s if one chain has them all. The fields of one hash go 1 MiB (about
8,000 small ones) to an entry, and a repeated TXN gets its first reply meanwhile.

## What could not be checked

Random sequences of the key commands agree with Redis 7.0.15. No Redis 7.4 was to be had, so the HEXPIRE family follows its documented replies, and is checked against a model that deletes by hand.
The comparison takes those commands in by itself if the installed Redis knows them.
