# A Redis that came back empty emptied Picket

Scripts: `movein_item51_empty_redis_empties_picket`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** 2,000 of 2,000 wallets were deleted, with `safe` and exit code 0.
- **Cause.** A new process at the same address passed for the same source. An absent key was also believed when the check of the process had failed.
- **Fix.** A new process must show [evidence](../following-redis.md#evidence-in-place-of-silence), and a failed check overrides every reply of its read.
- **Test.** `TestAnEmptyRedisDeletesNothingUntilTheUserVouchesForIt`, `TestARestartedRedisIsKnownByItsKeys`, `TestAKeyHasGoneOnlyOnTheWordOfTheSameMaster` in `internal/tools/importer`.
- **Cost.** After a restart, one more read of every key, and `--same-source` if any differs.
