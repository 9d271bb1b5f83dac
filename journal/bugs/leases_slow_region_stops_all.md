# One region whose links turn slow stops every chain, in the two healthy regions too, for as long as it stays slow

Scripts: `leases_slow_region_stops_all`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `leases`.
- **How it showed.** The round trip to one region of three rose from 60 ms to 1 s. Every read and write was refused, in all regions, until the link mended. Cutting the region off cost 2 s.
- **Cause.** The slow members were removed, but as learners they measured the sick link, and the managers stored that as the region's distance. Distance excused any number of unanswered asks, so they rejoined.
  Their promises had run out by the time that they came. No member had a lease, and nobody counted as silent.
- **Fix.** An answer that comes too late to keep a lease going is no answer, and distance excuses half a lease at most (M10, [why](../useful-answers.md)).
  With round trips of 0.8, 1 and 1.6 s, the script's longest gaps in writes were 0.9, 2.1 and 1.3 s, in one run each.
- **Test.** `TestNoDistanceExcusesAnswersThatGiveNoLease` in `internal/protocol/chain`, and the simulator's story of three regions.
- **Cost.** A node more than about five eighths of a lease away is called slow and does not rejoin, though leases could hold up to 0.84. The manual allows 0.29.
  The slow round trip is still stored, so that status can name the lease that would suit it, and it still lengthens the other waits.
