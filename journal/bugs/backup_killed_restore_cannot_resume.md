# A killed restore from a growing archive could not be run again

Scripts: `backup_killed_restore_cannot_resume`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** The second run found the chains sealed for "another backup".
- **Cause.** It chose the newest cut anew.
- **Fix.** The name under which chains are sealed has the number of the cut, and a later run goes on with that cut and says so.
- **Test.** `TestARestoreCarriesOnWithItsOwnCut` and `TestKillsAndDamage` in `internal/tools/backup`.
- **Cost.** An earlier release cannot carry on with a restore that this one began.
