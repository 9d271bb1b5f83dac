# A trusted time with a spread

## The problem

If half of the clocks are a few seconds from the others at a start, either half may be right. The [first mend](bugs/dusk_small_skew_stops_expiry_after_restart.md)
gave such a node an interval but no belief. That was a third state, which no other rule knew: only a belief sees a jump, so
[100 of 100 rentals were deleted](bugs/maps_small_skew_lets_jump_delete.md), and scripts took the interval for a jump, so
[16 of 16 chains refused `TIME`](bugs/maps_small_skew_refuses_script_time.md).

## Options (reasoned)

| | |
|---|---|
| Undo the mend | Nothing expires while the skew lasts |
| Trust one time in the range | Deletes early, or sets deadlines early, by the skew |
| Watch for jumps in the third state too | A second copy of the doubt, its wait and its memo |
| **A belief with a spread** | Chosen. It trusts the earliest time, and counts lifetimes from the latest. Every rule for jumps applies unchanged |

Messages have no room for a spread, so such a node tells its trusted time only along with a doubt. No format changes.

## Handing a spread on

We guessed that a newcomer could always find the range for itself. It cannot once half of the clocks have left it: it got
[no time](bugs/trace_spread_is_not_inherited.md), or [only the earliest](bugs/trace_inherited_time_lacks_spread.md). Options (reasoned):

| | |
|---|---|
| Put the spread in the message | Exact, but changes the packed format |
| Always tell the earliest time | Each node takes the least that it hears, less a round trip, so the time would sink for ever |
| **Tell it only while no majority is near it** | Chosen. The earliest time stands still then. The newcomer's spread reaches to the latest clock within 10 s, which covers a right one if at most half are wrong |

## Wrong guesses

The first version ended the spread as soon as the median was pinned. A model test of four machines, over 25 pairs of skews, failed 13 of them:
a jump is heard machine by machine, and its first half pins the median to one end of the range, up to 9 s off. So clocks that are far off now count as silent
when the spread is worked out. And a node that inherits a doubt has no spread, so any belief gains one if the clocks that jumped are apart.

## What is left

- A write that meets a deadline within the spread [is refused](bugs/trace_spread_refuses_locks.md).
- If the half that jumps was the right one, no clock is right, and a newcomer may be sure of a time up to 10 s early (by reading).
- Two halves that are over 10 s apart at a start still give no belief. If a jump of all then brings them together, it is trusted at once (by reading).
- A machine that runs but holds no replica, and is not drained, is still a silent voter in a cluster with fewer machines than replicas (by reading).
- The simulator has no story of its own for these skews. The model tests are in `internal/protocol/timeofday/spread_test.go`.
