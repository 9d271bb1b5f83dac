# The follower deleted the keys that an abandoned reshard had stranded

Scripts: `sieve_abandoned_reshard_deletes_keys`. **Fixed.**

- **Found by** a tester of [the fix for dropped slots](depot_one_migration_hides_dropped_slot.md). `07516e4a` has it too.
- **How it showed.** A reshard finished one slot, and was abandoned halfway through the next with `SETSLOT STABLE`. The follower deleted the 50 stranded wallets, and exited with 0.
- **Cause.** One slot that had moved was taken to explain every `SETSLOT`, so no other was doubted.
- **Fix.** Any move doubts every key, by [the one rule](sieve_running_follower_deletes_dropped_slot.md), where the cost is too. The count of migrated keys shows it before Redis 7.
- **Test.** `TestAnAbandonedReshardDeletesNothing` in `internal/tools/importer`.
