# A later restore believed the list of an attempt that `--start-over` had dropped

Script: `backup_start_over_keeps_dropped_list`. **Fixed.**

- **Found by** independent testing of `--start-over`.
- **How it showed.** Every whole trade between the two backups was listed, as one that may have been put right. The data was right.
- **Cause.** The dropped attempt's lines stay in its chain's feed, and all were taken.
- **Fix.** They count only for a half that the restored chain lacks, of which they may be the last record.
- **Test.** `TestADroppedAttemptsListCountsOnlyForAHalfThatIsLost` in `internal/tools/backup`.
- **Cost.** None.
