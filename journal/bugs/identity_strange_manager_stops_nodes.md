# A starting manager made serving nodes exit

Scripts: `identity_strange_manager_stops_nodes`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** It let in another cluster's nodes, and told their namesakes that the names were taken.
- **Cause.** It checked a node's cluster only once it had a map.
- **Fix.** Rule I1. It knows its cluster from its disk or its note, and drops strangers then. Until then it stops nobody for a namesake of another cluster. One inherited address no longer stops a starting node, or draws an empty one into the wrong cluster.
- **Test.** `TestAStartingManagerStopsNoNamesake`, `TestOneInheritedAddressStopsNoStartingNode` and `TestANewNodeDoesNotJoinByALeftoverAddress` in `internal/net/control`.
- **Cost.** An empty node waits if most of its `--managers` were never addresses of the managers that answer.
