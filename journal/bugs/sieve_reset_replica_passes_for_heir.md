# An emptied replica passed for its master's heir

Scripts: `sieve_reset_replica_passes_for_heir`. **Fixed.**

- **Found by** a tester of [the fix for dropped slots](depot_one_migration_hides_dropped_slot.md). `07516e4a` has it too.
- **How it showed.** A replica was emptied by `CLUSTER RESET`, and given one or all of its old master's slots. The follower deleted the only copy of 100 wallets, and exited with 0.
- **Cause.** The reset keeps `master_replid2`, which was all that an heir had to show. The unit test's old replica had an offset that no server gives.
- **Fix.** By [the one rule](sieve_running_follower_deletes_dropped_slot.md), an heir must have exactly its ancestor's slots, under a higher epoch, and have been given none by a command. Each look records the replicas' counts for that, since a replica may once have been a master.
- **Test.** `TestOnlyAnElectedReplicaIsAnHeir` in `internal/tools/importer`.
- **Cost.** An heir that was once given slots, and did not answer the last look, must be proved by its keys.
- **What is left.** Before Redis 7, a reset replica that is given all those slots and a higher epoch by hand leaves no such count.
