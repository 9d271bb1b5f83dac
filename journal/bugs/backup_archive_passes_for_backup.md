# An archive without `cuts/` and `count/` passed for its first backup

Script: `backup_archive_passes_for_backup`. **Fixed.**

- **Found by** reading the code.
- **How it showed.** `--check` called it sound, and a restore exited with 0 without any later write.
- **Cause.** Only a cut said that there must be a count. Nor was the count asked for with a `--to` after the last cut, and an archive that started again wrote a new one for whatever was left.
- **Fix.** A count is also expected if the manifest says that an archive took the backup, or if there are changes from after it. `--check` then fails, and a restore goes on, says so and exits with 3. A missing count comes back only with a new cut.
  If the manifest does not say so and every later file is gone, what is left is the plain backup, byte for byte.
- **Test.** `TestAnArchiveWithoutItsCutsIsNoPlainBackup` in `internal/tools/backup`.
- **Cost.** A listing for each chain of a plain backup. A new field in the manifest, which earlier releases pass over. An archive of `283f004` or `24e875b` that stored changes but never a cut [fails `--check`](backup_old_archive_called_damaged.md), and restores with exit code 3.
