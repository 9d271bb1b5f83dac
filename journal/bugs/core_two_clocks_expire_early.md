# Two wrong clocks of five expired rentals early, after a power cut

Script: `core_two_clocks_expire_early`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `core` part.
- **How it showed.** Two nodes started two days ahead. Though all five answered, up to 650 of 800 rentals with a day left were deleted.
- **Cause.** The chain's time was fixed by the first three clocks that the head heard, until its next beat. Expiry ran in between.
- **Fix.** Each mate's first reading counts at once, and a view opens only after every member has answered.
- **Test.** The last story of `internal/protocol/chain/testdata/expiry`.
- **Cost.** None.
