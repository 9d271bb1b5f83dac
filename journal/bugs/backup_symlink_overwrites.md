# Restarting an archive on a symbolic link destroyed it

Scripts: `backup_symlink_overwrites`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** The second start took a new backup over the old snapshots, and no cut could be restored any more.
- **Cause.** fileblob's listing does not follow a link at its root, so the folder looked empty. Snapshots and changes were written over whatever was there.
- **Fix.** Folders are listed with `os.ReadDir`. Every file is written only if it is new. An archive that finds the name of a file of changes taken, as after a kill, adds a number to it.
- **Test.** `TestALocationIsKeptSafe` and `TestKillsAndDamage` in `internal/tools/backup`.
- **Cost.** A cut that lists such a numbered file needs this release to be restored.
