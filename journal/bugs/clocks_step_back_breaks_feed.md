# Entries that a wrong clock had dated too early cut every reader off from the feed

Scripts: `clocks_step_back_breaks_feed`, `clocks_lone_head_breaks_feed`, `clocks_step_back_ages_idle_feed`, `clocks_lone_head_ages_idle_feed`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** All clocks were two days behind for three seconds, or a chain's only survivor was. Readers got FELLOFF at the purchases of that time, from `OLDEST` too, and saw no later one.
- **Cause.** The feed aged each entry by its own time, and `OLDEST` took those times to rise.
- **First fix.** No entry has expired while one before it has not, in reads and in copies. An earlier entry that is dated in the future does not count, or it would keep erased data alive.
  And while a head doubts a jump back, it dates its entries by the time that it trusts (E1).
- **What that left.** A chain that trusts the wrong time, as a lone survivor must, keeps those entries only as long as its last rightly dated one. If it was idle for longer than the retention, a reader falls off once, and `OLDEST` leads on.
  No disk can tell that from a chain that made the purchase two days ago, by a right clock, and has been down since. That one must not be served.
- **Its cost.** Each block of such entries takes a second read of the disk. If the jump back was a correction, entries show the old time for as long as the doubt lasts, which is at most an hour.
- **Fix.** The feed [ages by running time](../feed-age.md), and the code above is gone. The two cases need not be told apart: two days of being down do not count either.
- **Test.** `TestF5EntriesAgeByRunningTimeAlone` in `internal/store/feed`, whose entries have dates that are up to four days wrong.
