# `manager rebuild` never returned beside a lost chain

Scripts: none. **Fixed.**

- **Found by** independent testing of the fixes for backups.
- **How it showed.** The rebuild was done, one chain had no copy left, and the command waited for ever.
- **Cause.** It waited for every chain to take writes.
- **Fix.** It waits only for those that can without a restore, and then fails with status's word on the rest.
- **Test.** `TestARebuildDoesNotWaitForALostChain` in `cmd/picket`.
- **Cost.** None.
