# One migrated key vouched for a slot that Redis had dropped, and the import deleted its keys

Scripts: `depot_one_migration_hides_dropped_slot`. **Fixed.**

- **Found by** a tester of [the proof of a source's history](cargo_takeover_beside_old_master_deletes_keys.md). `07516e4a` has it too.
- **How it showed.** While the follower was stopped, a master migrated one slot, and lost another to a bare `SETSLOT`, so Redis dropped that one's keys. The follower deleted the only copy of 100 wallets, and exited with 0.
- **Cause.** A master's count of `MIGRATE` calls vouched for all of its lost slots. Redis does not say which slots they were for, and counts no dropped keys.
- **Fix.** No count vouches for a slot. Every imported key of a slot that has changed hands must be as it was brought, or the follower stops. If `SETSLOT` has run and no slot has moved, all are doubted, since one may have left and come back.
  The ID for `--same-source` now covers the slots, so the user's word for one move does not cover the next. The counts of migrations, the look at empty masters, the uptimes and the question to a drained master are gone, and with them the two leads about `CONFIG RESETSTAT` and Valkey 9's atomic migrations.
- **Rejected,** by reasoning. One key that has arrived does not vouch for its slot, since a move can be forced halfway. The receiver's count of `RESTORE-ASKING` includes keys that the import never saw. To doubt only missing keys would overwrite a wallet that a client has begun again from nothing.
- **Test.** `TestAMigratedKeyVouchesForNoOther` and `TestOnlyUnchangedMastersAndElectedHeirsKeepTheirSlots` in `internal/tools/importer`. Two older tests expected a key that vanished from a moved slot to be deleted unasked; they now expect the refusal, and then the same result after `--same-source`.
- **Cost.** A sound reshard stops the follower if a client changes a moved key before it has been compared, which under a live shop is nearly always. The user finishes the reshard, and gives `--same-source`. This takes back part of [an earlier fix](carry_drained_master_stops_follow.md).
- **Later.** To doubt only the moved slots left four ways to lose keys, so [any move now doubts all](sieve_running_follower_deletes_dropped_slot.md).
