# A backup that is taken just after a split lacks its source's request IDs and deadlines

Scripts: `rust_backup_after_split_loses_ids`. **Fixed.** No release had it.

- **Found by** a tester of [the fix that caused it](recover_backup_after_split_has_erased.md).
- **How it showed.** With no fault, the backup, its check and its restore all exited with 0. Then 20 of 40 repeated purchases were applied again, and keys outlived their deadlines.
- **Cause.** Leaving the moved slots out could empty a whole chunk of 256 KiB, and an empty chunk is a snapshot's end mark.
  Readers stopped there, before the schedule, the tombstones and the receipts. Only a comment said that a chunk must have rows.
- **Fix.** `snapshot.Writer.Chunk` writes nothing for no rows, so only `Finish` can end a snapshot, whoever the caller is.
- **Not chosen.** To have readers refuse bytes after the end mark. Nothing can now write any.
- **Test.** `TestASnapshotGoesOnAfterAChunkThatIsLeftOutWhole` in `internal/tools/backup`. `TestABackupOfASplitThatNoManagerEndsLacksAnErasedPlayer` in `test`
  had looked only at restored keys that had moved, and now also repeats a purchase in the source. So does `TestABackupJustAfterASplitHasItsRequestIDsButNoErasedPlayer`.
- **Cost.** None.
