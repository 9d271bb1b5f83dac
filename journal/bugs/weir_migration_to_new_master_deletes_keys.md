# The follower deleted keys that were migrated to a master with no slots

Scripts: `weir_migration_to_new_master_deletes_keys`. **Fixed.**

- **Found by** a tester of [the rule for moved slots](sieve_running_follower_deletes_dropped_slot.md), which missed it.
- **How it showed.** Only the new master was told of the move, and the giver ran `MIGRATE` for 50 wallets. The follower deleted them, and exited with 0.
- **Cause.** Only the receiver's count of keys was compared, and a master with no slots is never asked.
- **Fix.** A master's `tenure` has its calls of `MIGRATE` too, even those that failed, since they may have moved some keys.
- **Test.** `TestKeysThatLeftForAMasterWithNoSlotsAreKept` in `internal/tools/importer`.
- **Cost.** `MIGRATE COPY` also ends the proof by lineage.
- **A test that changed.** `TestASlotsMoveThatWasTakenBackHidesNoKey` had its first run take a page while keys were away. That page is now refused, and the test requires so. Its last check is the same.
