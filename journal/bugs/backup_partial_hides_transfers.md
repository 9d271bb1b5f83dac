# A lost chain was restored from a partial backup with no word of it

Scripts: `backup_partial_hides_transfers`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** It said that no transfers crossed, and a repeat of one paid again.
- **Cause.** A missing chain has the zero position, and "from zero up to the newest" was taken for no changes.
- **Fix.** A missing chain makes the list incomplete, which takes `--partial`. All that its feed still has is then listed.
- **Test.** `TestAPartialBackupHidesNoTransfer` in `internal/tools/backup`.
- **Cost.** None.
