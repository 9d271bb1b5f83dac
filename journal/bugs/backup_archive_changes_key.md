# An archive went on under another key

Scripts: `backup_archive_changes_key`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** It was started again with another `--encrypt-to`, and then neither key alone restored it.
- **Cause.** The manifest said only whether the backup was encrypted.
- **Fix.** It has a hash of each public key, and the archive goes on only with all of those. A backup of an earlier release has none, and cannot be checked.
- **Test.** `TestALocationIsKeptSafe` in `internal/tools/backup`.
- **Cost.** A new field, which earlier releases ignore.
