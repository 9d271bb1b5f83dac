# Under a head whose clock is outvoted, scripts still share a TIME now and then

Scripts: `trace_outvoted_head_repeats_time`. **Partly fixed.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** The last three digits of a script's `TIME` number the chain's writes within the millisecond (docs/use/scripts.md), so that a limiter may name requests by it.
- **How it showed.** With the head's clock 1 s ahead, 7 of 6,993 scripts, and then 7 of 11,858, got the `TIME` of an earlier one. On busy cores, `TIME` ran back by up to 41 ms. It is minor.
- **Cause.** By reading: an outvoted node's time follows its peers' samples, and steps back with their round trips. `micros.next` counts from 0 again in a millisecond that it has seen before.
- **Runs.** `ced8ee35` failed 2 of 2, and the control held. `07516e4a` is far worse: 7,145 of 8,848.
- **Fix.** The head keeps the counts of its last 256 milliseconds, and goes on counting in one that comes again.
  `TIME` can still run back, and can repeat after a longer step back or under a new head.
- **Test.** `TestMicrosecondsGoOnInAMillisecondThatComesAgain` in `internal/protocol/chain`. The script now holds.
- **Cost.** 512 bytes a replica. A write clears one count for each millisecond since the last. That has not been timed.
