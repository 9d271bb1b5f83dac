# Restoring a lost chain beside an older copy halted it half way

Scripts: `backup_older_copy_halts_restore`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** Status said to restore the chain and keep the older copy. The restore then gave up with the chain sealed, since that copy made it one of two histories.
- **Cause.** A restored chain starts from a log that is older than any real one, so every real copy falls into its gap (C5). Neither the command nor status allowed for that.
- **Fix.** The command refuses before it changes anything, and it and status say what to do with that node. The script expected the restore to go through beside the copy. But the copy may have writes that the backup lacks, so giving it up is the operator's choice; the script now follows the advice.
- **Test.** `TestALostChainNamesItsOlderCopies` in `internal/protocol/plan`. The refusal itself is tried only by the script.
- **Cost.** One more step for the operator.
