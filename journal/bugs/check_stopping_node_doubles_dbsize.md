# A stopping node's map mixed regions, so sizes did not add up and tours missed keys

Scripts: `check_stopping_node_doubles_dbsize`, `check_stopping_node_replica_scan_misses_keys`. **Fixed.**

- **Found by** an independent record of `e1856781`. `07516e4a` has it too.
- **How it showed.** After SIGTERM to a chain's only member in a region, the masters' sizes added up to 2,000 for 1,000 keys. A tour of replicas met 302 of 600.
- **Cause.** That node listed other regions' members, and each of those answers by its own region's list.
- **Fix.** [A list never mixes regions](../libraries.md#tours).
- **Test.** `TestAStoppingNodeListsOneRegion` and `TestAReplicaScansTheChainsForWhichItsMasterStandsIn` in `internal/server`.
- **Cost.** A client that asks such a node for the map goes on in another region, until it asks a node of its own again.
