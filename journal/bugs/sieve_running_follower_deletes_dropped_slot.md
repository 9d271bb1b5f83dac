# A running follower deleted the keys of a slot that had left and come back

Scripts: `sieve_running_follower_deletes_dropped_slot`. **Fixed.**

- **Found by** a tester of [the fix for dropped slots](depot_one_migration_hides_dropped_slot.md). `07516e4a` has it too.
- **How it showed.** While the follower waited for Picket, a slot left by a bare `SETSLOT` and was given back. Valkey announced the dropped keys. The follower deleted the only copy of 100 wallets, and exited with 0.
- **Cause.** A round used its reads before it looked at the slots. Behind that, and three more finds, was a guess: the code worked out which slots had moved, from facts that do not say.
- **Fix.** One rule: a cluster's lineage proves something only while no master has been given a slot at all. A master's `tenure` is its epoch, its counts of the commands that give it slots or keys, and the last reset of those counts.
  Each read ends by asking for it, in the same pipeline, so no read that spans a change is used. Each look compares it too. After any change every key must be as it was brought, or the follower stops and offers `--same-source`.
  The set of doubted slots, and the exception for a drained master, are gone.
- **Rejected,** by reasoning. A look before each round leaves the time between it and the read. To hold back only deletions would overwrite a wallet that a client has begun again from nothing.
- **Test.** `TestNoReadOrLookVouchesForASlotThatHasComeBack` and `TestOnlyUnchangedMastersAndElectedHeirsKeepTheirSlots` in `internal/tools/importer`. Two older tests wrote to an unmoved slot amid a move and expected no refusal. One now writes after the follower has caught up, and the other not at all.
- **Cost.** After a reshard, a new epoch or `CONFIG RESETSTAT` in a cluster, a write to any imported key needs `--same-source`; before, only one to a moved key did. Failovers need none, as was shown with six nodes of Redis 7.0 and of Valkey 9.1.
  Each batch of reads from a cluster has two more requests. A first copy of 30,000 keys took 2.47 s before and 2.45 s after, in one run of each.
- **What is left.** Redis 6 counts no `SETSLOT`, so there a move with no key and no new epoch leaves no trace. Nor does one between two looks whose masters have all been replaced since. A folder of `07516e4a` has no slots or epochs, so it now [proves nothing](sluice_older_folder_misses_added_slot.md).
- **Since then** [the proofs have been deleted](../import-runs.md), which closes what was left. `TestAnyMishapEndsTheRunAndTheNextOneAsks` takes the place of the tests above.
