# After a rollback, an erased player's key names stay in `state.sums`

Scripts: `rust_rollback_keeps_erased_names`. **Fixed.** No release had it.

- **Found by** a tester of [the fix that caused it](disk_good_copy_too_old.md).
- **How it showed.** A node met a bad block, was rolled back to `07516e4a`, and was mended. After an erasure and a purge that exited with 0, the file still had the player's tag.
- **Cause.** The file was written at any format, and that release does not know it.
- **Fix.** Below format 10 the sums are kept only in memory.
- **Test.** `TestNoSumsAreOnFileWhileARollbackIsPossible` in `internal/store`. The tests of sums that outlast a restart now run at format 10.
- **Cost.** Until `picket upgrade`, a node that restarts with a hole can fill it only from a peer that is near enough, as in `07516e4a`.
