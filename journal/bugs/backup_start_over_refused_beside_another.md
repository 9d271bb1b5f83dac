# With two chains sealed from an old backup, `--start-over` was refused for both

Script: `backup_start_over_refused_beside_another`. **Fixed.**

- **Found by** independent testing of `--start-over`.
- **How it showed.** Each run waited 35 s for the other chain, and then asked for `--partial`.
- **Cause.** A chain that was sealed from another backup was read as one that serves.
- **Fix.** With `--start-over` it counts as still lost, so the restored chain waits for it.
- **Test.** `TestAChainStartsOverBesideOneThatHasTheOtherBackupToo` in `internal/tools/backup`.
- **Cost.** None.
