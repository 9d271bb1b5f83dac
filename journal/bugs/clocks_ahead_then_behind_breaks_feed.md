# Clocks that were first ahead, and then far behind, left a gap in the feed

Script: `clocks_ahead_then_behind_breaks_feed`. **Fixed.** It was what [an earlier fix](clocks_step_back_breaks_feed.md) had left; `96b4ed3` had it too.

- **Found by** independent testing of that fix and its successors.
- **How it showed.** All clocks were an hour ahead for one write. Soon after, all nodes started two days behind, took a purchase, and were set right. A reader got FELLOFF, and `OLDEST` passed over that purchase and those before it. The keys themselves were right.
- **Cause,** by reading. The only rightly dated entries share a block with the one from the future. Such a block vouches for no later entry, so those that were dated too early count as expired.
- **Tried.** Nothing, since it was found last. A block could end before an entry whose time is far from the last one's.
- **Fix.** The feed [ages by running time](../feed-age.md), and the code above is gone. No date is read, so none can make a gap.
- **Test.** `TestF5EntriesAgeByRunningTimeAlone` in `internal/store/feed`, whose entries have dates that are up to four days wrong, and `TestNoDateAgesTheFeedThroughARestartOrACopy` in `internal/store`.
