# `node forget` could wait for good, and an early `manager rebuild --lost` panicked

Scripts: none. **Fixed.**

- **Found by** reading the code, in independent testing of `283f004`.
- **How it showed.** In tests. A chain kept the name of its next head once `min-replicas` equalled `replicas`, so that node could not be forgotten. A rebuild that came before any node was on record wrote to a nil map, and had to be asked again.
- **Cause.** The planner skipped all work on heads in the first case, and cloned a nil map in the second.
- **Fix.** It gives the heir up, and makes the map.
- **Test.** `TestAnHeirIsGivenUpOnceNoMemberMayMove` and `TestARebuildWaitsThoughNoNodeIsOnRecordYet` in `internal/protocol/plan`.
- **Cost.** None.
