# An encrypted backup kept the plain files of its first attempt

Scripts: `boards_carried_on_backup_keeps_first_attempt`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on boards, the feed and backups.
- **How it showed.** With credentials that may not delete, the second run exited with 0, beside a plain snapshot that had an erased player.
- **Cause.** Leftovers are deleted after the manifest, and every failure of that was ignored.
- **Fix.** A backup that will not use some earlier snapshot first proves that it may delete, on a file of its own, and otherwise fails with no manifest. It cannot delete the leftovers that early, since their writer may only be slow, and may yet finish. A deletion that fails even so is reported with the file's name.
- **Test.** `TestNoBackupEndsWellBesideFilesThatItCannotDelete` in `internal/tools/backup`.
- **Cost.** Without the right to delete, such a backup needs a new folder.
