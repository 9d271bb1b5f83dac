# A tour of the masters missed keys if a wiped stand-in started before the managers had a map

Scripts: `tide_tour_misses_wiped_stand_in`. **Fixed.**

- **Found by** a tester of [the fix for an empty folder](callers_k19_scan_tour_short.md). `07516e4a` has it too.
- **How it showed.** The node started empty beside one manager, and the others came 2 s later. A tour met one of two keys, with no error (12 of 12).
- **Cause.** A manager judged the node by its map when it connected, and hands out no map until a quorum has told it its floor.
- **Fix.** Until it has a map, it goes by the nodes that its own folder had when it started.
- **Not chosen.** To decide when the first map comes. In a new cluster that map has every node, by its own report, so each would repeat all keys for an hour.
- **Since then.** See [its sibling](tide_tour_misses_replaced_master.md).
- **Test.** `TestAnEmptyNodeIsToldThatItTakesAKnownNameOrAddress` in `internal/net/control`. Only the script has shown that the manager hands its nodes to the hub.
- **Cost.** None beyond the sibling's.
