# Clocks 3 s apart at a start let a later jump delete every rental

Scripts: `maps_small_skew_lets_jump_delete`. **Fixed.**

- **Found by** a new tester of the mends to [the clocks' vote](../clock-votes.md).
- **Promise.** If most clocks jump ahead by over an hour, the time is in doubt, and nothing is deleted early (docs/use/expiry.md, Wrong clocks).
- **How it showed.** One machine of two was 3 s ahead, and the cluster was restarted. Later all clocks were two days ahead for 8 s, while every node ran.
  All 100 rentals of a day were deleted, and no doubt was raised. Four machines that were 0, 0, 3 and 6 s ahead lost them too.
- **Cause.** `begin` trusts no time unless the median is pinned to one lease, so such a node has no belief for as long as the skew lasts, and only a belief can see a jump.
  `earliest` (9f485e29) is worked out afresh at each review, and follows the clocks anywhere. By the code, `begin` would also trust the new time at once if the jump ended the skew.
- **Runs.** `0675b329` failed 2 of 2, and 1 of 1 with four machines. The control held. `07516e4a` held with both, so this is new.
  Four machines at 0, 0, 3 and 3 s held twice: they doubted the jump, probably since its first half pinned the median for a moment.
- **Fix.** Such a node now has a belief, [with a spread](../clock-spread.md). The interval without a belief is gone, so nothing is deleted by a time that the rules for jumps have not passed.
- **Test.** `TestClocksAFewSecondsApartSeeAJump` and its neighbours in `internal/protocol/timeofday`, each over 25 pairs of skews.
- **Cost.** Keys still go late by the skew, and status reports it.
