# Clocks that were first ahead, and then far behind, left a gap in the feed

Script: `clocks_ahead_then_behind_breaks_feed`. **Open.** It is what [an earlier fix](clocks_step_back_breaks_feed.md) has left; `96b4ed3` has it too.

- **Found by** independent testing of that fix and its successors.
- **How it showed.** All clocks were an hour ahead for one write. Soon after, all nodes started two days behind, took a purchase, and were set right. A reader got FELLOFF, and `OLDEST` passed over that purchase and those before it. The keys themselves were right.
- **Cause,** by reading. The only rightly dated entries share a block with the one from the future. Such a block vouches for no later entry, so those that were dated too early count as expired.
- **Tried.** Nothing, since it was found last. A block could end before an entry whose time is far from the last one's.
- **Test.** `test/known/clocks_ahead_then_behind_breaks_feed.py`.
