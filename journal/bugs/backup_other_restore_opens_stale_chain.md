# One chain's restore opened another that had not read its last transfers

Scripts: `backup_other_restore_opens_stale_chain`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A restored chain waited for a second lost one. That came back for some seconds, so the archive got further, and was then lost for good. Its restore opened the first chain.
  A transfer was in the second and not in the first, nobody listed it, and its repeat paid again.
- **Cause.** The waiting chain noted whom it waited for, but not how far it had read them.
- **Fix.** The note has those positions. A restore that goes further leaves the chain sealed, and says to run its restore again, which reads the rest.
  The script first took the chain for open, and now runs that restore again when it is told to.
- **Test.** `TestAWaitingChainIsNotOpenedPastWhatItHasRead` in `internal/tools/backup`.
- **Cost.** One more run of the command in that case.
