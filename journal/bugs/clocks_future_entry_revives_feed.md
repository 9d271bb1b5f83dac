# An entry that was dated in the future had the feed serve expired ones

Scripts: `clocks_future_entry_revives_feed`, `clocks_restart_revives_feed`. **Fixed.**

- **Found by** independent testing of [the fix for entries that are dated too early](clocks_step_back_breaks_feed.md), which caused half of it.
- **How it showed.** All clocks were ahead for one write. A player who was erased later still showed from `OLDEST` after the retention, and from a saved cursor once that write's date had come.
- **Cause.** When its date came, the entry counted as current, and so did all behind it. And only the first entry of a page was checked for its age.
- **First fix.** A node remembers the blocks that have reached over ten seconds into the future, and their entries vouch for no later one. A page ends before an entry that is dated too long ago.
- **What that left.** The mark is in memory. A node that restarts after that date, and still has the entry, serves the expired ones behind it until it has expired itself. From a saved cursor, `96b4ed3` did not.
  Its disk is then the same as if that entry had been right, and the later ones dated by clocks that were behind. Those must be served, or readers would miss recent purchases.
  Storing the mark would tell the two apart. That changes the feed's files, and was not tried.
- **Its cost.** A walk over the list of blocks each second. `OLDEST` reads through such blocks while they are the oldest.
- **Fix.** The feed [ages by running time](../feed-age.md), and the code above is gone. A node stores the last entry that has expired, so a restart brings none back.
- **Test.** `TestF5EntriesAgeByRunningTimeAlone` in `internal/store/feed`, whose entries have dates that are up to four days wrong, and `TestF5AReplayRevivesNoEntry`.
