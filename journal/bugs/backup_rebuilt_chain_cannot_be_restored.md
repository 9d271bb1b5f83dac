# After a rebuild, a lost chain could never be restored

Scripts: `backup_rebuilt_chain_cannot_be_restored`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** `restore --chain` gave up with "it has no members".
- **Cause.** A rebuild that finds no copy gives the chain only learners, and the restore seeded only members.
- **Fix.** It seeds a learner if there is no member.
- **Test.** `TestALostChainIsRestoredAfterARebuild` in `internal/tools/backup`.
- **Cost.** None.
