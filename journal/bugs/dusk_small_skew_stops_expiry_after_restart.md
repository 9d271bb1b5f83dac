# Clocks 3 s apart stopped expiry after a restart

Scripts: `dusk_small_skew_stops_expiry_after_restart`. **Fixed.**

- **Found by** a new tester of the fix that gave [each machine one vote](../clock-votes.md).
- **How it showed.** Two machines of four were 3 s ahead. After a restart of all, keys of 1 s were there 20 s later, and refused writes.
- **Cause.** A first time needs a majority within one lease. Without one the interval had no start, though every clock had passed the deadline.
- **Fix.** If the median is pinned to 10 s, and nothing else bars a first time, the interval starts at a time that a majority has reached, and no later than any that a peer trusts. It still ends at the latest clock.
- **Test.** `TestClocksAFewSecondsApartBoundTheTimeAtAStart` in `internal/protocol/timeofday`.
- **Cost.** Keys go late by the skew, and refuse writes for that long. The node still trusts no time, so status reports it until the clocks agree.
