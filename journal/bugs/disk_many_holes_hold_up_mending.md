# Keys that every replica had lost held up the mending of other chains

Script: `disk_many_holes_hold_up_mending`. **Partly fixed.**

- **Found by** independent testing of [the fix for large tables](disk_large_table_costs_span.md), which caused it. No release has it.
- **How it showed.** Every replica lost a table of 100,000 keys, and one its list of keys too. That node did not mend a bad value of another chain within 45 s, though two others had it.
- **Cause.** It asked its way past the peers' holes one at a time, and no new round of mending began until that had ended.
- **Fix.** Once another chain is damaged, a round stops asking for holes within about a second, and the next takes in both. What has been filled stays so.
- **What is left.** That search still takes minutes and part of a core. Good keys behind the lost ones wait for it on that node, as does new damage in any chain of its round. A peer could name many of its holes in one answer; that was not tried.
- **Test.** `TestKeysThatNobodyHasHoldUpNoOtherChainsMending` in `internal/store`. `test/known/disk_many_holes_hold_up_mending.py` shows what is left.
- **Cost.** The search among the lost keys then starts over.
