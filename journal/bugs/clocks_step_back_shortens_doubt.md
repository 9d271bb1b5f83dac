# A correction of the clocks cut short the doubt of their next jump

Script: `clocks_step_back_shortens_doubt`. **Fixed.** No release doubted a jump at all.

- **Found by** a tester of [the fix for a jump back](clocks_step_back_together.md), on real processes.
- **How it showed.** All clocks were set 25 s back, and 27 s later two days ahead for 10 s. That was doubted for 2 s, and all 100 rentals were deleted.
- **Cause.** A time counted as having held from when it was believed, and not from when the clocks jumped to it. Likewise, a second jump during a doubt got only what was left of the first one's.
- **Fix.** It counts from the jump, and each further jump starts the doubt anew.
- **Test.** The two stories of `internal/protocol/chain/testdata/expiry` from "a jump that was believed has held since it happened" on.
- **Cost.** Clocks that keep jumping between new times keep a chain in doubt.
- **Since then.** Each node has [one clock](../time-of-day.md), in place of the replicas' own. Its rules are E1's, and the same stories run on it.
