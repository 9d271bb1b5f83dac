# A sole survivor whose clock was far ahead deleted the only feed

Scripts: `clocks_fast_survivor_drops_feed`, `clocks_fast_survivor_hides_feed`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** A chain's only survivor started with a clock that was two days ahead. After new members had set the time right, a reader got FELLOFF, and no member had the purchases of the last minute.
- **Cause.** Until a chain had agreed on the time, the feed removed its files, and left entries out of copies, by the node's own clock.
- **First fix.** It does neither until the time is agreed, or the node has run for the whole retention.
- **What that left.** Meanwhile the node still serves by its own clock, so a reader gets FELLOFF. The same cursor works again once clocks have been compared.
  The node cannot tell this from having been down for two days, with a right clock. Then those entries must not be served, since they may be an erased player's.
- **Its cost.** A node that has started, and meets too few others to compare clocks, keeps expired files for up to one more retention, and copies them to new replicas.
- **Fix.** The feed [ages by running time](../feed-age.md), and the code above is gone. The two cases need not be told apart: two days of being down do not count either.
- **Test.** `TestF5EntriesAgeByRunningTimeAlone` in `internal/store/feed`, whose entries have dates that are up to four days wrong.
