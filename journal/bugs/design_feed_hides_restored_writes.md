# A restored chain's feed left out its own wallets

Scripts: `design_feed_hides_restored_writes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its review of the design.
- **How it showed.** After a restore from an archive with a split in it, the feed never named a key that the chain had.
- **Cause.** The feed hides an entry that opens, closes or fills a closed range. The restore replayed those steps, in the same entries as the chain's own writes.
- **Fix.** A restore replays no closed range: see [the fill of its own slots](design_feed_shows_stale_after_restore.md), and its one exception.
- **Test.** `TestARestoredChainsFeedHasJustItsOwnKeys` in `internal/tools/backup`.
- **Cost.** None of its own.
