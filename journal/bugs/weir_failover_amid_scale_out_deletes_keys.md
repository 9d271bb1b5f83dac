# The follower deleted migrated keys if their giver failed over

Scripts: `weir_failover_amid_scale_out_deletes_keys`. **Fixed.**

- **Found by** a tester of [the rule for moved slots](sieve_running_follower_deletes_dropped_slot.md), which missed it.
- **How it showed.** On Redis 7.0, 50 wallets had been migrated to a new master when the giver was killed. The follower took its replica for a clean heir, deleted them, and exited with 0.
- **Cause.** A replica gets a migrated key as a `DEL`, and the giver's counts die with it. The receiver had no slots, so it was not asked. The follower had even seen the open slot, and forgot it.
- **Fix.** An open slot is recorded as a break. After a failover, every node of `CLUSTER NODES` must show unchanged counts. One that is silent passes only if, at the last look, it had slots, was a replica, or had failed.
- **Test.** `TestAnHeirDoesNotVouchForWhatItsAncestorMigrated` in `internal/tools/importer`. No test isolates the record of an open slot.
- **Cost.** After a failover, the keys must be proved if a master with no slots is silent, or has ever taken part in a move. Each look has one more request, and each silent node delays that proof by up to 0.6 s.
- **What is left.** Between two looks, a giver that dies after it has migrated keys to a server that is then outside the cluster, has restarted, or is an excused node that is silent too. No server that can be asked has a trace of that.
  [A later fix](hasp_move_met_in_read_is_forgotten.md) refuses where a master with no slots has restarted or left.
- **Since then** [the proofs have been deleted](../import-runs.md), which closes what was left. `TestAnyMishapEndsTheRunAndTheNextOneAsks` takes the place of the tests above.
