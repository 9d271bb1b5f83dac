# A restarted node inherits the earliest time without its spread, and locks end 9 s early

Scripts: `trace_inherited_time_lacks_spread`. **Fixed.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** With up to half of the clocks wrong by any amount, a deadline is never over two leases early (docs/use/expiry.md).
- **How it showed.** Two machines of four were 9 s behind at a start, and later jumped two days back. n1, whose clock is right, was restarted. Its `TIME` was then 9 s behind the others'.
  Locks of 12 s were taken, and the wrong clocks set right. 4 of 16 locks went to a second holder within 5 s.
- **Cause.** By reading: while n1 is away its peers doubt, so `Tell` gives their earliest time. `inherit` trusts that with no spread, and `follow` adds one only if the clocks that jumped are a few seconds apart.
  n1's own vote ends the doubt, which leaves it sure of the earliest time.
- **Runs.** `ced8ee35` failed 2 of 2, and the control held. With a jump ahead it held. `07516e4a` is worse: 16 of 16 locks.
- **Fix.** A newcomer whose time comes with a doubt, and is shown by no majority, takes a spread up to the latest clock within 10 s of it.
- **Test.** `TestANewcomerInheritsASpreadWhileHalfTheClocksAreFarOff` in `internal/protocol/timeofday`.
- **Cost.** Its keys go late by that spread, as do those of its peers.
