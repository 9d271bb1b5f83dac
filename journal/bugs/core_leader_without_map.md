# A manager that had caught up from a snapshot handed out no map

Scripts: `core_leader_without_map`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** In a quiet cluster, restarted nodes never got one.
- **Cause.** The map was published only when a change was applied at or above the floor, and a snapshot is applied just before it counts.
- **Fix.** It is also published when the floor is reached.
- **Test.** `TestAManagerHandsOutTheMapOnceItIsAtItsFloor` in `internal/manager`.
- **Cost.** None.
