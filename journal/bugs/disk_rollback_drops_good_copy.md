# After a rollback, a former member dropped the last good copy of a value

Script: `disk_rollback_drops_good_copy`. **Fixed.**

- **Found by** independent testing of the fix for `known_bad_value_blocks_repair`, before it was released.
- **How it showed.** A spare was copied without a bad save, the release was rolled back, and the node with the good save returned and dropped it.
- **Cause.** The earlier release does not know that a member may be short of a value (D6).
- **Fix.** A copy goes past a value only from format 8 on, which cannot be rolled back.
- **Test.** `TestACopyGoesOnPastAValueThatNobodyHas` in `internal/store`.
- **Cost.** Until `picket upgrade`, such a value still blocks a repair.
