# Nodes stayed halted after the alarm's managers were gone

Scripts: `ops_alarm_outlives_managers`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** Managers ran for a while on the wrong folders. With the right ones back there was no alarm, and yet no chain took writes.
- **Cause.** A node wrote the halt into its own map and kept the version, so the true managers sent it nothing.
- **Fix.** The halt is kept apart from the map. It ends under a leader with no alarm that has sent the node's own map, or a later one.
- **Test.** `TestAHaltEndsOnlyUnderALeaderThatKnowsTheNodesMap` in `internal/net/control`.
- **Cost.** None.
