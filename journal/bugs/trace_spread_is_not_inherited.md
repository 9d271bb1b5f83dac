# A node that restarts beside peers with a spread takes an outvoted clock's time

Scripts: `trace_spread_is_not_inherited`. **Fixed.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** Up to half of the clocks are outvoted, and a node that starts takes its time from its peers (docs/use/expiry.md).
- **How it showed.** One machine of two was 3 s ahead at a start. Later it jumped two days ahead, and was outvoted. One node of the right machine was restarted.
  40 s later its `TIME` was two days ahead, though its three peers' was right. Its chains refused `TTL`, and gave scripts the time two days ahead: 4 of 16 chains in one run, and 12 in the other.
- **Cause.** By reading: `Tell` (d804e997) gives no trusted time while a belief has a spread and no doubt. The newcomer inherits nothing, and sees a tie.
  Scripts then get the latest clock, as [after a full start](trace_tied_clocks_give_script_wrong_time.md).
- **Runs.** `ced8ee35` failed 2 of 2, and the control held. `07516e4a` held, so this is new.
- **Fix.** While some clocks are far off and no majority is near, a node with a spread tells its earliest time, with a doubt that is over.
  The newcomer takes it, and [works the spread out](../clock-spread.md#handing-a-spread-on).
- **Test.** `TestANewcomerInheritsASpreadWhileHalfTheClocksAreFarOff` in `internal/protocol/timeofday`.
- **Cost.** No format changes. With only two machines, a newcomer whose clock is not the earliest finds no majority for that time (by reading).
  It then trusts none, and refuses `TTL` and scripts' `TIME`.
