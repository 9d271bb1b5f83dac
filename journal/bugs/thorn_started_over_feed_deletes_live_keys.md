# After a restore has started over, the feed deletes another chain's keys

Script: `thorn_started_over_feed_deletes_live_keys`. **Fixed** from format 11. The stored data is right. [A fix](winch_resumed_restore_skips_chunks.md) changed its form, and stays, since its bug lost data.

- **Found by** that fix's tester, in three runs of three.
- **How it showed.** A split's target returned between two runs of its source's restore. For 55 of its 102 keys, the feed from `OLDEST` had the new value, and then the source's old one and a `DEL`. Before the fix they ended on the old value.
- **Cause.** The first run's rows stay in the chain's feed, and so do the entries that remove them.
- **Fix.** The last entry of the start-over stores its own position, and the feed begins there. No reader can be before it, since the chain was sealed.
  The position means nothing in another log, so each restore sets or removes it as a chain opens. The release of format 10 would not, which is why it waits for format 11.
- **Not chosen.** The tenure's `Born` says the same for a chain that a split made, but the managers read it as the sign of such a chain.
- **Test.** `TestTheFeedOfARestoreThatStartedOverHasNothingOfTheFirstRun` in `internal/tools/backup`. The script's first run now needs `--partial`, and with that it holds.
