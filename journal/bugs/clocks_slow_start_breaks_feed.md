# A start with clocks that were behind left a gap in the feed

Scripts: `clocks_slow_start_breaks_feed`, `clocks_slow_start_slows_oldest`. **Fixed.**

- **Found by** independent testing of [the fix for entries from the future](clocks_future_entry_revives_feed.md), which caused it. No release has it.
- **How it showed.** All nodes started two days behind, took a purchase, and were set right. Readers got FELLOFF for the last minute's purchases, and each `OLDEST` read the whole feed.
- **Cause.** Every rightly dated block had been marked as from the future, for good. So none vouched for the entry that was dated too early.
- **Fix.** A step forward of the time clears the marks of the blocks that were still in the future. Those that remain so are marked again.
- **Cost.** None.
- **Since then.** That fix is gone: the feed [ages by running time](../feed-age.md), and by no date.
- **Test.** `TestNoDateAgesTheFeedThroughARestartOrACopy` in `internal/store`.
