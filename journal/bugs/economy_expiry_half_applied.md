# Expiry logged half a change

Script: `economy_expiry_half_applied`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** 128 fields of 1 MiB ran out together. The hash's count was wrong for good, and one field never went.
- **Cause.** Removing a field read its value, so the batch passed the limit on reads. `Expire` never looked at the error.
- **Fix.** Fields are found without reading their values, and `Expire` rolls back a key that fails. A hash that an earlier release has left so is [mended by a recount](economy_miscount_outlives_upgrade.md).
- **Test.** `TestExpiryOfTheLargestFieldsIsWhole` in `internal/command`.
- **Cost.** None.
