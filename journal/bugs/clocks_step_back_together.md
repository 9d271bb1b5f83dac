# Clocks that jumped back for a moment ended the rentals sold meanwhile

Script: `clocks_step_back_together`. **Fixed.**

- **Found by** reading the fix for [clocks_wrong_together](clocks_wrong_together.md), and by independent testing, on real processes.
- **How it showed.** All nodes' clocks were set two days back for two seconds. All 100 rentals of a day that were sold meanwhile were deleted within seconds of the clocks' return. One wrong clock is outvoted, and never did this.
- **Cause.** Only a jump ahead was doubted. The return was one, but the time before it had held for two seconds, and so the doubt lasted no longer.
- **Fix.** A jump back is doubted by the same rule, and passed on to new members in the same way. Meanwhile a write with a lifetime gets `TRYAGAIN` (E1). The same run then sold none in those seconds, and lost none.
  Counting from the old time would refuse nothing, but if the jump is a correction, it would go on selling rentals that are too long by all of it.
  A member that has come during a doubt takes the clocks' return for no jump.
- **Test.** The stories of `internal/protocol/chain/testdata/expiry` from "all clocks jump back for a while" on.
- **Cost.** After a jump back that was right, such writes get `TRYAGAIN` for as long as the jump was, or the old time had held, and for an hour at most. With `replicas` 1, one clock is enough for that.
- **Since then.** Each node has [one clock](../time-of-day.md), in place of the replicas' own. Its rules are E1's, and the same stories run on it.
