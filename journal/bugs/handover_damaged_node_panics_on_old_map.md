# A damaged node panicked on a map from before a split

Scripts: `handover_damaged_node_panics_on_old_map`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** "Index out of range" at every start, while only a manager that was behind answered.
- **Cause.** The mend looked up a chain that the map lacked.
- **Fix.** Such a chain has an empty assignment, so the mend has no member to go by, and waits for a newer map.
- **Test.** `TestAMendWaitsForAMapThatHasItsChain` in `internal/node`.
- **Cost.** None.
