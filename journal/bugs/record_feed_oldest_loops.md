# Reading the feed from OLDEST looped at a gap

Scripts: `record_feed_oldest_loops`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on record.
- **How it showed.** OLDEST gave the same entries and then FELLOFF, every time.
- **Cause.** A copy whose source was trimmed meanwhile had a few early blocks, a gap, and the rest. OLDEST started before the gap.
- **Fix.** A member's oldest entry is the first after its last gap, which also mends feeds that have one already. The earlier entries still serve cursors. 
  A block that was damaged on every member made the same loop. A member cannot skip its own bad block, since another may have those entries. So the node that hears FELLOFF from all of them tells them, and they then count it as a gap. A restart forgets that, until the next reader falls off.
- **Test.** `TestTheOldestEntryLeadsToTheNewest` in `internal/store`, and `TestOldestLeadsPastABlockThatIsBadOnEveryMember` in `test`.
- **Cost.** One more request to each member, for each FELLOFF.
