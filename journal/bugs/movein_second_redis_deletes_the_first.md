# Moving a second Redis deleted the first one's keys

Scripts: `movein_second_redis_deletes_the_first`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** With the same `--dir`, all 500 wallets of the first Redis were deleted, with exit code 0.
- **Cause.** The same text in `--from`, or any shared replication ID, passed for the same source.
- **Fix.** A source is the same only on [evidence](../following-redis.md#evidence-in-place-of-silence). Otherwise the import stops before any write.
- **Test.** `TestARedisThatWasSplitOffDeletesNothing` in `internal/tools/importer`. Without `--tunnel` the script now gives no verdict: its first move is from an idle master whose replica was promoted, which is [the case that must not be called safe](movein_k14_safe_beside_unknown_replica.md). With `--unused-replica earlier` added, it holds.
- **Cost.** A Redis that restarts while it is written to, or a cluster that drops a master then, needs `--same-source`.
