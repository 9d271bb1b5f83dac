# One manager that was behind made every node forget a move

Scripts: `handover_rebuild_forgets_moves`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** After a merge and a rebuild, half of the keys were refused for good, and status said "All is well". After a split, each rebuild ended in the same alarm.
- **Cause.** A node stored the summary of any map that differed, even an older one. The rebuild took the layout from the summaries alone.
- **Fix.** The summary never goes back. A tenure that is ahead of the map raises M4's alarm, and a rebuild brings the map up to the tenures, which also mends a cluster that is already in this state. [The design](../rebuilding-the-layout.md) has the rest.
- **Test.** `TestANodesSummaryNeverGoesBack` in `internal/net/control`, `TestM5ARebuildFindsTheLayoutFromAnyOlderMap` and `TestM4ATenureThatIsAheadOfTheMapRaisesTheAlarm` in `internal/protocol/plan`, `TestARebuildFindsMovesThatNoNodeRemembers` in `test`, and the end of the simulator's story of moves, with three mutants.
- **Cost.** At its start a node reads one row of each chain, and the unapplied end of each log, a second time. That was not timed. Reports have a new field, which earlier releases ignore.
