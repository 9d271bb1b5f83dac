# A second reset of Redis's statistics can hide a move

Script: `otter_second_reset_hides_move`. **Fixed.** `07516e4a` has it too.

- **Found by** a tester of the import, in three runs of three.
- **How it showed.** While the follower was stopped, 50 wallets were migrated to a master with no slots, the move was called off, and the giver's statistics were reset for the second time. The follower deleted the wallets.
- **Cause.** One reset differs from another only in its microseconds, which were equal in 0.9 to 2.5% of pairs. The script forces that.
- **Tried.** A master whose count of commands has fallen now ends the proof. That mends the tester's script, but only for a Redis with little traffic, so the script in the project sends 5,000 commands after the reset.
- **Fix.** [No counter excuses a missing key any more.](../import-runs.md) A later run lists what it would delete, and waits for consent. Within a run, every master has a mark that any reset wipes.
- **Test.** `TestAnyMishapEndsTheRunAndTheNextOneAsks` and `TestASecondResetThatLooksLikeTheFirstShows` in `internal/tools/importer`.
