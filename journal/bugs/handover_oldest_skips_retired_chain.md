# OLDEST skipped all of a retired chain's feed

Scripts: `handover_oldest_skips_retired_chain`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `handover`.
- **How it showed.** `picket feed --from oldest` showed none of 100 purchases, and exited with 0.
- **Cause.** The member with the lowest cursor was chosen. One with nothing left says `END`, which was read as 0.
- **Fix.** Such a member is chosen only if all are so.
- **Test.** `TestOldestReadsARetiredChainFromTheMemberThatKeepsIt` in `test`.
- **Cost.** None.
