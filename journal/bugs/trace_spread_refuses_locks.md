# Clocks 3 s apart at a start make a short lock unavailable most of the time

Scripts: `trace_spread_refuses_locks`. **Open.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** Up to half of the clocks are outvoted, and a restart needs no operator (docs/use/expiry.md). The manual says that keys then go late, but has refusals only after a jump, or with no majority.
- **How it showed.** Two machines of four were 3 s ahead, and the cluster was restarted. 35 s later, with every node up, `SET lock me NX PX 1000` got `UNAVAILABLE` in 157 of 210 tries.
  The lock was taken 3 times in 12 s, and not 12. No answer was wrong.
- **Cause.** By reading: the spread is a `Doubt.Span` for as long as the skew lasts, and every deadline passes through it. A write that sees one there gets `ErrMayBeDue`.
  That may be the price of the mend, but its recorded cost is only that keys go late.
- **Runs.** `ced8ee35` failed 2 of 2, and the control held. `07516e4a` held, so this is new.
- **Fix.** None is built; these were only reasoned. Giving the lock away within the spread would be early if the earlier clocks are right.
  Answering that it is held would rely on a deadline that may have passed. A real mend must know that a deadline came from a lifetime, and under which spread, and that is not stored.
  Setting the clocks right, or `picket clock accept`, ends the refusals.
- **Test.** `test/known/trace_spread_refuses_locks.py`, which is expected to fail.
