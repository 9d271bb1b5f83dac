# One region whose links turn slow stops every chain, in the two healthy regions too, for as long as it stays slow

Scripts: `leases_slow_region_stops_all`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `leases`.
- **How it showed.** Promise: "With three regions, any one may be lost, and no operator is needed"; in the others "reads resume
  within 2 s" and writes "after 2 to 3.3 s" (docs/regions.md). A node whose network is late "is removed until it is steady"
  (docs/promises.md). Steps: three regions, default settings. The round trip to region c rises from 60 ms to 1 s, and stays there.
  Clients in regions a and b read and write each chain for 60 s. Expected: c's members are removed, and a and b go on, as they do
  when c is cut off altogether (that is the --control). Comes: they are removed, but the managers then store 1 s as c's distance,
  so that its nodes count as prompt and rejoin. Promises that take 1 s give no lease, and nobody counts as silent or slow. All
  reads and writes are refused until the link mends.
- **Cause.** By reading: the slow members are removed, as they should be. As learners they measure the sick link, and `measure`
  (internal/plan/distance.go) stores that as the region's distance, with no bound. `reviewDistances` (internal/chain/distance.go)
  then excuses eight or more unanswered asks, so `answersPromptly` and `mayJoin` (learner.go) let the nodes rejoin. Their promises
  have run out by the time that they come (`publishLease`), so no member has a lease, and the view never opens. Nobody counts as
  silent or slow, so no arbiter is asked, and nobody is removed again.
- **Fix.** None has been tried yet.
- **Test.** `test/known/leases_slow_region_stops_all.py`, which is expected to fail.
