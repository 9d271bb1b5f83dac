# The restore of a player dropped a paid purchase, and did not name it

Script: `use_tag_restore_hides_paid_txn`. **Fixed.**

- **Found by** trying `e1856781` as a new user.
- **How it showed.** A TXN had credited 5,000 coins after the cut. Neither `--check` nor the restore named it, and its repeat said that it was applied.
- **Cause.** Only transfers were listed.
- **Fix.** The restore [names every write, and saves the keys](../undoing-a-player.md).
- **Test.** `TestATagsRestoreNamesWhatItUndoesAndSavesTheKeys`, and the others in `internal/tools/backup/undone_test.go`.
