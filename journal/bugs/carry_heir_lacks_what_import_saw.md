# A promoted replica deleted the last writes that had been copied

Scripts: `carry_heir_lacks_what_import_saw`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** 200 wallets reached Picket but not the replica, and the master died. Given the replica, the import deleted them, and exited with 0.
- **Cause.** An heir is measured against the saved offset, which was saved about once a second, after the keys were copied.
- **Fix.** Each read is followed by the master's offset already. That is now synced to `--dir` before the read is used.
- **Test.** `TestAnHeirThatLacksTheLastCopiedWriteDeletesNothing` in `internal/tools/importer`.
- **Cost.** One small synced file for each batch of reads, while the offset moves. More failovers under load end in a request for `--same-source`.
