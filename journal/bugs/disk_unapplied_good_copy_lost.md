# The last good copy of a value was in a log, and nobody looked there

Script: `disk_unapplied_good_copy_lost`. **Fixed.**

- **Found by** independent testing of the fix for `known_bad_value_blocks_repair`, before it was released.
- **How it showed.** A head was killed just after a save, which then went bad on the other member. When the head returned, the save stayed unreadable, and a snapshot later took the place of its log.
- **Cause.** A peer supplied values, and guarded them against a copy, only from its applied state.
- **Fix.** Both look through the entries after it too. The reference's hash vouches for the value.
- **Test.** `TestACopyGoesOnPastAValueThatNobodyHas` in `internal/store`.
- **Cost.** A field in the request for a value, and one in the reply, which earlier releases ignore. A value from before format 7 is guarded but not supplied.
