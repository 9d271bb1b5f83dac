# A follower deleted the keys that a newly added master had lost

Scripts: `crate_new_master_deletes_only_copy`. **Fixed.**

- **Found by** a new tester of the fix that tightened the import's evidence (`1a867547`).
- **How it showed.** `redis-cli --cluster reshard` filled a new master, which evicted. The import advised raising `maxmemory`, then deleted 580 of 3,000 wallets in Picket, said `safe to switch`, and exited with 0. It does the same if the new master restarts empty between two runs (100 of 200).
- **Cause.** `lineage.continues` asked only that each *earlier* master had an heir. Nothing was asked of a master that is new, though keys have moved to it. The follower accepts no look while a slot is open, so the gap can last as long as the reshard.
- **Runs.** Broken in 3 of 3, and in 2 of 2 with the import stopped during the move. The control held. `07516e4a` deletes them too, so the fix for [an empty Redis](movein_item51_empty_redis_empties_picket.md) was incomplete.
- **Fix.** `source.json` has each master's slots, and the time of the look. Slots that have moved since are taken on lineage only if every master has been one all along, in one process and with no eviction. A new one shows that by its uptime. Otherwise their keys must be as they were brought. That also covers a receiver's replica that is promoted without the moved keys.
- **Test.** `TestANewMasterDeletesOnlyWhatClientsHaveDeleted` and `TestMovedSlotsAreDoubtedUnlessEveryMasterHasKeptAll` in `internal/tools/importer`. Only the second, which has no servers, covers a restart and a promotion.
- **Cost.** If moved keys have changed, `--same-source` is needed for a receiver that started after the last look, and for a failover between the same two looks as the move.
