# Given the wrong key, a restore advised deleting a lost chain's last writes

Scripts: `backup_wrong_key_advises_deleting`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** It said to delete a sound file of recent changes that it could not decrypt.
- **Cause.** That advice was added to every error, and those files are read first.
- **Fix.** It is given only if the chain's snapshot can be read with that key, and says to move the files.
- **Test.** `TestAWrongKeyCastsNoDoubtOnRecentChanges` in `internal/tools/backup`.
- **Cost.** None.
