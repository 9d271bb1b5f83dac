# One wrong clock cut readers off from the feed, or kept it past its retention

Scripts: `core_marker_time_breaks_feed`, `core_slow_clock_serves_old_feed`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** After a start with a clock that was behind, a level reader got FELLOFF from all members. With one that was ahead, no node trimmed its feed. A slow node served an erased player's data for as long as it was slow.
- **Cause.** A head stamps a view's marker before it has compared clocks, and the feed aged it like any entry. It also took the present from the node's own clock.
- **Fix.** A marker shows nothing, so it is served at any age, and kept as if made on arrival. The present is the chains' time (E1), once a replica has compared clocks. A file that is dated later [ages by the steady clock](clocks_slow_start_drops_files.md). A copy leaves expired entries behind. Until then, in its first moments, a node still [serves by its own clock](clocks_fast_survivor_drops_feed.md).
- **Cost.** None.
- **Since then.** That fix is gone: the feed [ages by running time](../feed-age.md), and by no date.
- **Test.** `TestNoDateAgesTheFeedThroughARestartOrACopy` and `TestACopyLeavesExpiredEntriesBehind` in `internal/store`.
