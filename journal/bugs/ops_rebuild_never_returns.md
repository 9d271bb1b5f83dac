# `manager rebuild` never returned beside a lost chain

Scripts: `ops_rebuild_never_returns`. **Fixed.**

- **Found by** independent testing of the fixes for backups.
- **How it showed.** The rebuild was done, one chain had no copy left, and the command waited for ever.
- **Cause.** It waited for every chain to take writes.
- **Fix.** It waits only for those that can without a restore, and then says that the views are rebuilt, with status's word on the rest.
- **Test.** `TestARebuildDoesNotWaitForALostChain` in `cmd/picket`.
- **Cost.** None.
