# A stopped archive had not counted its last round

No script. **Fixed.**

- **Found by** CI.
- **How it showed.** `TestKillsAndDamage` failed now and then on S3: the newest file of `recent/` was removed, and `--check` called the archive sound.
- **Cause.** A stop cancelled the requests to the storage, so a round could arrive without its count.
- **Fix.** A round that has been fetched is stored and counted, for up to 5 s after the stop. After a kill the last round may still be uncounted until the archive starts again, since two files cannot be written at once.
- **Test.** `TestAStoppedArchiveHasCountedItsLastRound` in `internal/tools/backup`.
- **Cost.** A stop may take 5 s longer if the storage hangs.
