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

## Wrong guesses

The first version ended the spread as soon as the median was pinned. A model test of four machines, over 25 pairs of skews, failed 13 of them:
a jump is heard machine by machine, and its first half pins the median to one end of the range, up to 9 s off. So clocks that are far off now count as silent
when the spread is worked out. And a node that inherits a doubt has no spread, so any belief gains one if the clocks that jumped are apart.

## What is left

- Two halves that are over 10 s apart at a start still give no belief. If a jump of all then brings them together, it is trusted at once (by reading).
- A machine that runs but holds no replica, and is not drained, is still a silent voter in a cluster with fewer machines than replicas (by reading).
- The simulator has no story of its own for these skews. The model tests are in `internal/timeofday/spread_test.go`.
