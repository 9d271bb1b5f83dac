# Two backups started together spoiled each other

Scripts: `backup_two_at_once_spoil_each_other`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** One exited with 0, and its snapshots were partly those of the other.
- **Cause.** Each looked once whether the location was empty, and then overwrote.
- **Fix.** A backup first creates `backup-under-way`, only if it is new, looks again, and removes it at its end. A claim of over a minute with nothing beside it is passed over, so that a killed service can start again. No file is overwritten in any case.
- **Test.** `TestALocationIsKeptSafe` in `internal/tools/backup`.
- **Cost.** Four more requests to the storage for each backup.
