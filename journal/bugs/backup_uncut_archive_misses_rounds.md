# `--check` missed the loss of the newest recent changes of an archive that had no cut yet

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** An archive that starts on a backup while a chain is down stores recent changes, but no cut. Without the newest of those it was called sound, and `restore --chain` had no doubt.
- **Cause.** Only a cut said from which round on none may be missing, so the count of the rounds was not looked at.
- **Fix.** With no cut, that is the first.
- **Test.** `TestALocationIsKeptSafe` in `internal/tools/backup`.
- **Cost.** Two more listings.
