# An entry that was dated in the future had the feed serve expired ones

Script: `clocks_future_entry_revives_feed`. **Fixed.**

- **Found by** independent testing of [the fix for entries that are dated too early](clocks_step_back_breaks_feed.md), which caused half of it.
- **How it showed.** All clocks were ahead for one write. A player who was erased later still showed from `OLDEST` after the retention, and from a saved cursor once that write's date had come.
- **Cause.** When its date came, the entry counted as current, and so did all behind it. And only the first entry of a page was checked for its age.
- **Fix.** A node remembers the blocks that have reached over ten seconds into the future, and their entries vouch for no later one. A page ends before an entry that is dated too long ago.
  The mark is in memory, so a node that has been down from before that date until after it does not have it.
- **Test.** `TestAnEntryFromTheFutureRevivesNoneWhenItsTimeComes` in `internal/store`.
- **Cost.** A walk over the list of blocks each second. `OLDEST` reads through such blocks while they are the oldest.
