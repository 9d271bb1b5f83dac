# Reading the feed from OLDEST looped at a gap

Scripts: `record_feed_oldest_loops`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on record.
- **How it showed.** OLDEST gave the same entries and then FELLOFF, every time.
- **Cause.** A copy whose source was trimmed meanwhile had a few early blocks, a gap, and the rest. OLDEST started before the gap.
- **Fix.** A member's oldest entry is the first after its last gap, which also mends feeds that have one already. The earlier entries still serve cursors. A block that is there but unreadable is not counted as a gap, so the same loop needs that one block damaged on every member.
- **Test.** `TestTheOldestEntryLeadsToTheNewest` in `internal/store`.
- **Cost.** None.
