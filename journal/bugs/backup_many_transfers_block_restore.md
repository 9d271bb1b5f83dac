# A lost chain with many later transfers could never be restored

Scripts: `backup_many_transfers_block_restore`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** Every run failed at its very end, and left the chain sealed.
- **Cause.** All their receipts went in the entry that opened the chain, which may have 16 MiB.
- **Fix.** They go in chunks before that, each receipt once. A run that carries on sends them all again.
- **Test.** `TestALostChainsLaterTransfersTakeManyChunks` in `internal/tools/backup`.
- **Cost.** None.
