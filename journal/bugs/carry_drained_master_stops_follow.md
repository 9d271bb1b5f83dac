# Moving a master's last slot away stopped the follower

Scripts: `carry_drained_master_stops_follow`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** A cluster was scaled in under a writer. The follower called it another Redis, and exited with 1.
- **Cause.** Each earlier master had to have an heir, and one with no slots is not listed.
- **Fix.** That master is asked. It needs no heir if it is the same process, has evicted nothing, was empty or has run `MIGRATE` since, and no unproved replica has been promoted. Excusing every master that is not listed was rejected: a dead one's slots may have been given away empty.
- **Test.** `TestOnlyAMasterThatHandedOverItsKeysNeedsNoHeir` in `internal/tools/importer`.
- **Cost.** It must stay up until the follower has looked again. [Two gaps remain](../following-redis.md#evidence-in-place-of-silence).
