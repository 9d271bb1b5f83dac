# An import missed the keys of a slot whose move was taken back

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** The keys were at another master while the scan passed. The move was undone, and the import, resumed or not, exited with 0 without them.
- **Cause.** Such a move changes neither the slots nor an epoch.
- **Fix.** Each master's count of `MIGRATE` and `RESTORE-ASKING` calls is part of the layout.
- **Test.** `TestASlotsMoveThatWasTakenBackHidesNoKey` in `internal/tools/importer`.
- **Cost.** `CONFIG RESETSTAT` on a cluster that has moved keys makes the import start over.
