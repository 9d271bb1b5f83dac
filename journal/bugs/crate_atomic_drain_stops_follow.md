# Draining a master by Valkey 9's `CLUSTER MIGRATESLOTS` stopped the follower

Scripts: `crate_atomic_drain_stops_follow`. **Fixed.**

- **Found by** a new tester of the fix that tightened the import's evidence (`1a867547`).
- **How it showed.** A cluster was scaled in under a writer, and the drained master stayed up. The import said that the source may be another, and exited with 1. Picket lost nothing.
- **Cause.** `wasDrained` needed the count of `MIGRATE` to have grown, and an atomic migration runs none.
- **Runs.** Broken in 3 of 3 with Valkey 9.1, and on `1a867547^`. The control held. `07516e4a` held, so it is **new in this release**, and [its fix](carry_drained_master_stops_follow.md) was incomplete. The script needs Valkey 9, as `VALKEY_SERVER` or on the `PATH`.
- **Fix.** The calls of `CLUSTER MIGRATESLOTS` that were not refused count as migrations. `CLUSTER GETSLOTMIGRATIONS` would also show that they ended well, but needs another right.
- **Test.** `TestAnAtomicMigrationCountsUnlessItWasRefused` in `internal/tools/importer`, which needs no Valkey. The script held with Valkey 9.1.
- **Cost.** As with `MIGRATE`, a master whose migration failed, and whose slots were then taken by force while it stayed up, passes for drained.
