# A whole archive of an earlier release that has no cut fails `--check`

Script: `backup_old_archive_called_damaged`. **No fix:** a [limit](../../docs/use/promises.md#limits).

- **Found by** independent testing of the fix for [an archive that passed for a backup](backup_archive_passes_for_backup.md), which causes it.
- **How it showed.** `24e875b` or `283f004` stored changes but never a cut. `--check` fails, and a restore goes on, but exits with 3. Archives of `96b4ed3` are not affected.
- **Cause.** Those releases wrote no count before their first cut. So such an archive has the very files of one that has lost `cuts/` and `count/`.
- **Left.** The two cannot be told apart, and to pass both would hide lost writes. The error now names both.
  Dropping the old formats does not end it, since archives must open for good. Nor can a migration, which would have only the same files to go by.
  The restore brings back all that the files hold, and only its warning is in doubt. No archive of `96b4ed3` or later is affected.
- **Test.** The script, and `TestAnArchiveWithoutItsCutsIsNoPlainBackup` in `internal/tools/backup` for the error.
