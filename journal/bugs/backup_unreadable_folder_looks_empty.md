# A folder that could not be listed was taken for empty

Scripts: `backup_unreadable_folder_looks_empty`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** After an I/O error on `cuts/`, the restore exited with 0 and had only the archive's first backup.
- **Cause.** fileblob's listing passes over what it cannot read.
- **Fix.** All listings go through `storage.list`, which returns the error.
- **Test.** `TestALocationIsKeptSafe` in `internal/tools/backup`.
- **Cost.** None.
