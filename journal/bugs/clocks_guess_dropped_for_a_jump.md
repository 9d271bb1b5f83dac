# After a rolling restart amid split clocks, a jump was hardly doubted

Script: `clocks_guess_dropped_for_a_jump`. **Fixed.** No release doubted a jump at all.

- **Found by** a tester of [the fix for a misled member](clocks_misled_member_spreads_doubt.md), on real processes.
- **How it showed.** Two clocks of five were two days ahead, and a right node was down. The other four restarted in turn. A third clock was then ahead for 6 s, and all 100 rentals were deleted.
- **Cause.** A member gave up a guessed time two leases after any three clocks outvoted it, and counted on its mates to tell it of a real jump. Here they had all guessed too.
- **Fix.** It does so only if a further clock has come, and has decided for the earlier time, by which nothing more is due. All else is doubted like any jump.
- **Test.** The two stories of `internal/protocol/chain/testdata/expiry` from "four members have all restarted" on.
- **Cost.** If a member has guessed wrong, and the split ends in another way, its chain holds back for as long as the guess had lasted, and an hour at most.
  Where every member has guessed, a fifth clock that is behind like the two wrong ones is believed after two leases. Nothing tells that from a right verdict.
- **Since then.** Each node has [one clock](../time-of-day.md), in place of the replicas' own. Its rules are E1's, and the same stories run on it.
