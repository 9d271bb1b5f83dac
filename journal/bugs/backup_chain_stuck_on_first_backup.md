# A lost chain could be finished only from the first backup that it had been given

Script: `backup_chain_stuck_on_first_backup`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** A restore from an old backup was interrupted. That from the newer archive failed on every run, and said to run it again.
- **Cause.** A sealed chain was emptied only for another run from the same cut.
- **Fix.** The error says what is wrong, and `--start-over` empties the chain. It is not the default, since the seal does not tell which backup is newer, and a slip would lose writes.
  The script now gives that flag when it is told to.
- **Test.** `TestAnInterruptedChainStartsOverFromAnotherBackupIfAsked` in `internal/tools/backup`.
- **Cost.** A flag.
