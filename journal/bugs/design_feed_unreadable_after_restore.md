# A restored chain that a split had made had no readable feed

Scripts: `design_feed_unreadable_after_restore`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its review of the design.
- **How it showed.** `OLDEST`, `NEWEST` and `FIRST` got `BADCURSOR`, so `picket feed` failed for the whole cluster.
- **Cause.** The restore kept `Tenure.Born`, a position in the lost log, and the feed starts there.
- **Fix.** `Born` becomes the start of the restored log, in [the fill of its own slots](design_feed_shows_stale_after_restore.md). A chain that `07516e4a` has already restored keeps the wrong position. One whose last move was not its birth [still refuses `OLDEST` and `FIRST`](vault_feed_of_restored_heir_comes_first.md).
- **Test.** `TestARestoredChainsFeedHasJustItsOwnKeys` in `internal/tools/backup`.
- **Cost.** None of its own.
