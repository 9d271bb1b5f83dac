# A member that two wrong clocks had misled made its chain trust their time

Script: `clocks_misled_member_spreads_doubt`. **Fixed.** No release had it.

- **Found by** a tester of [the fix for a jump back](clocks_step_back_together.md), on real processes.
- **How it showed.** Two clocks of five were two days ahead. One of those nodes restarted while a right one was down. When that returned, all chains refused rentals. A third clock then went ahead for 5 s, and all 100 rentals were deleted.
- **Cause.** The member had agreed on the first three clocks that it heard. It took the fifth clock's verdict for a jump back, and told its mates.
  A return to the time that a mate trusts counted as no jump, which was meant for newcomers, but held for everyone.
- **Fix.** Such a return is doubted for as long as the member's own time had held before the mate objected. For a newcomer that is not at all.
  And a time that was only a guess in a split is kept for two leases at most, once a fifth clock decides for the earlier time. In those, mates that know better can say so. The first version [went further, and lost data](clocks_guess_dropped_for_a_jump.md).
- **Test.** The three stories of `internal/protocol/chain/testdata/expiry` from "a member restarts amid two clocks against two" on. The first two fail without the fix. None shows the need for the two leases.
- **Cost.** The chain holds back for those two leases. If the guess is outvoted in any other way, it holds back as after any jump, for up to an hour.
- **Since then.** Each node has [one clock](../time-of-day.md), in place of the replicas' own. Its rules are E1's, and the same stories run on it.
