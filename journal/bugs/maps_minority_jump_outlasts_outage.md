# A minority's jump is kept on disk, and makes an outage look like a jump

Scripts: `maps_minority_jump_outlasts_outage`. **Fixed.**

- **Found by** a new tester of the mends to [the clocks' vote](../clock-votes.md).
- **Promise.** Up to half of the clocks are outvoted, and a restart needs no operator, however long the cluster was down (docs/use/expiry.md, Wrong clocks).
- **How it showed.** Two machines of five were off, and two others jumped two hours ahead. All stopped, and all five started with clocks that agreed on 90 minutes later.
  Every node then waited for `picket clock accept`. Rentals stayed an hour past their end, and refused writes.
- **Cause.** 343fb1c5 changed only `Status.NeedsOperator`, which the simulator and one line of the log read. `updateMemo` still goes by the jump's size, and writes `clock-jump.json` with no majority.
- **Runs.** `0675b329` failed 2 of 2, and the control held. `07516e4a` fails too.
- **Fix.** The memo records that no majority showed the jump. Such a memo is dropped if most clocks, at the next start, are short of the time that the minority had reached.
  That covers an outage shorter than the jump. And while a minority's doubt lasts, `picket clock accept` now takes the old time, which it had refused, and that ends the memo too.
- **What is left.** After a longer outage the nodes still wait for the operator. Disks and clocks are then just as if all five had jumped, two of them while off, and the outage had been short.
  Writing no memo, the obvious fix, would delete live rentals in that case. Keeping data comes first, so the script stays, with an outage of three hours and rentals of two.
- **Last fix.** No jump is kept on disk any more. The script's outage of three hours still waits for the operator, as [any of over 15 minutes](../operator-moves-time.md) now does, and shows no rental meanwhile.
- **Test.** `TestAMinoritysJumpIsForgottenIfMostClocksAreShortOfIt` and `TestOnlyAShortOutageNeedsNoOperator` in `internal/protocol/timeofday`.
