# Two interrupted restores of lost chains waited on each other

Scripts: `backup_two_interrupted_chains_wait_on_each_other`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** Each second run wanted the other chain's feed, and gave up.
- **Cause.** A lost chain was passed over, but not one that was sealed for its restore. Also, the status lags behind a seal, and the command went by it alone.
- **Fix.** A chain that is sealed for a restore from the same archive has served nobody, and is passed over. The command asks the chains themselves whether they are sealed.
- **Test.** `TestTwoInterruptedChainsBothCarryOn` in `internal/tools/backup`.
- **Cost.** None.
