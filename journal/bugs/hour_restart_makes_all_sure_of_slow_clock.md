# With half of the clocks wrong, one restart makes every node sure of a slow one

Scripts: `hour_restart_makes_all_sure_of_slow_clock`. **Fixed.**

- **Found by** a tester of [the inherited spread](trace_inherited_time_lacks_spread.md). `07516e4a` fails too, and needs no restart.
- **How it showed.** Of four machines, one was 9 s behind and one an hour. After a right one restarted, all were sure of the time 9 s behind. Once the clocks were set right, locks of 12 s had a second holder after 4.
- **Cause.** While it was away, its peers handed on their earliest time. It added no spread, since a majority of the clocks were within 10 s of that. It then told the time as sure, which ended the peers' spreads.
- **Fix.** A newcomer leaves the spread out only if the clocks pin the median down to a lease, as `begin` already asks.
- **Test.** `TestRestartsLeaveNoNodeSureOfAWrongClock` in `internal/protocol/timeofday`. The older tests had no pair of a small error and a large one, and no time between a stop and its start.
- **Cost.** None with right clocks.
