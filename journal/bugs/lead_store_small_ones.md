# Three small faults in how the store deals with damage

No script. **Fixed.**

- **Found by** reading the code, in independent testing of `283f004`.
- **How it showed.** Only in tests. (1) A sweep of a chain whose log was damaged made its checkpoint forget that the tables were ahead of it, so the node could supply a state that never was.
  (2) A bad block of the feed, or a bad manifest, raised no counter and started no scrub. (3) Reports of damage that named no table were counted for the life of the process, and the 101st set its data aside.
- **Cause.** (1) A write-back made its checkpoint anew. (2) Both only logged. (3) Nothing reset the count.
- **Fix.** (1) It keeps the mark until those entries have been applied. (2) Both count as damage, once. (3) A cut resets it.
- **Test.** `TestASweepDoesNotForgetThatTheTablesAreAheadOfTheLog` and `TestDamageToTheFeedOrTheManifestIsCounted` in `internal/store`. `TestACutExplainsTheReportsOfDamageBeforeIt` in `internal/store/engine`.
- **Cost.** None.
