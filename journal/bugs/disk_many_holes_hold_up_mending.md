# Keys that every replica had lost held up the mending of other chains

Script: `disk_many_holes_hold_up_mending`. **Fixed.**

- **Found by** independent testing of [the fix for large tables](disk_large_table_costs_span.md), which caused it. No release has it.
- **How it showed.** Every replica lost a table of 100,000 keys, and one its list of keys too. That node did not mend a bad value of another chain within 45 s, though two others had it.
- **Cause.** It asked its way past the peers' holes one at a time, and no new round of mending began until that had ended.
- **Fix.** Once another chain is damaged, a round stops asking for holes within about a second, and the next takes in both. What has been filled stays so.
  A peer also goes on past its own holes, and names a megabyte of them in one answer. Those are asked of the other peers last. A peer of `f1a3a4a` still names one at a time.
- **Test.** `TestKeysThatNobodyHasHoldUpNoOtherChainsMending` and `TestAPeerNamesManyOfItsHolesInOneAnswer` in `internal/store`.
- **Cost.** A round that gives way starts its search among the lost keys over.
