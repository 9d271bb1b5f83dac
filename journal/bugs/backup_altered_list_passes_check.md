# A flipped bit in a cut passed the check

Scripts: `backup_altered_list_passes_check`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** `--check` said sound, and the restore exited with 0 without that cut's writes.
- **Cause.** Manifests and cuts had no checksum, and unknown fields were ignored. The check did not read `recent/`, and nothing showed that the newest cuts were missing.
- **Fix.** Each JSON file ends with the SHA-256 of its text, and one without it may have no unknown field. Streams have a CRC of their stored bytes too. An empty file in `count/` says how many cuts there are. The check reads the recent changes, and finds gaps in them. A changed digit in a file of an earlier release can still pass. [The newest recent changes](backup_newest_files_missed.md) are counted too.
- **Test.** `TestALocationIsKeptSafe`, which flips every bit, and `TestKillsAndDamage` in `internal/tools/backup`.
- **Cost.** New fields and a new folder, which earlier releases ignore. Two more requests to the storage for each cut.
