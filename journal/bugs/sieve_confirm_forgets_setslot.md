# A running follower recorded a slot's move as if it had been proved

Scripts: `sieve_confirm_forgets_setslot`. **Fixed.**

- **Found by** a tester of [the fix for dropped slots](depot_one_migration_hides_dropped_slot.md). `07516e4a` has it too.
- **How it showed.** On Redis 7.0 a slot left and came back with no new epoch. The running follower noticed nothing, and its next run deleted the slot's 100 wallets.
- **Cause.** `confirm` compared the layout, which lacked the count of `SETSLOT`, and then saved the higher count.
- **Fix.** It compares all that it saves of each master, by [the one rule](sieve_running_follower_deletes_dropped_slot.md), where the cost is too.
- **Test.** `TestNoReadOrLookVouchesForASlotThatHasComeBack` in `internal/tools/importer`.
