# A hash that `283f004` has miscounted stays so

Script: `economy_miscount_outlives_upgrade`. **Open.**

- **Found by** reading the fix for [economy_expiry_half_applied](economy_expiry_half_applied.md), and then shown on real processes.
- **How it showed.** After the upgrade HLEN still says 129 for a hash of two fields, one of which is past its deadline.
- **Cause.** That release logged half a change, when 128 MiB of one hash's fields ran out together. It had dropped the hash's alarm, so nothing visits it again.
- **Fix.** None. The count is all that HLEN reads, and nothing marks it as wrong, so only a walk through every field of every hash would find it. That has not been built. To mend one, read it with HSCAN, delete it and write it anew.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
