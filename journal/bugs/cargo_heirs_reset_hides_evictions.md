# A reset hid a promoted replica's evictions

Scripts: `cargo_heirs_reset_hides_evictions`. **Fixed.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** After a failover the new master evicted. The operator reset its statistics and set `noeviction`. The follower deleted 202 of 1,000 wallets, and exited with 0.
- **Cause.** An heir whose count had been reset was judged by its policy of that moment.
- **Fix.** A process that the import has not seen before must show that it has never evicted, so its statistics must never have been reset (`noneEver`). That also goes for a new master, and for the `--dir` of `07516e4a`. See [the rule](../following-redis.md#evidence-in-place-of-silence).
- **Test.** `TestAnHeirsResetHidesNoEviction` in `internal/tools/importer`.
- **Cost.** A failover under a writer needs `--same-source` if the replica's statistics were ever reset. Before Redis 7 any `CONFIG` counts as a reset, and Sentinel sends one.
