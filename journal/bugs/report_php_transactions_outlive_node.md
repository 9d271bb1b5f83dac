# phpredis's transactions fail for as long as its client outlives a node

Scripts: `report_php_transactions_outlive_node`. **Narrowed,** and open.

- **Found by** a study of other projects' reports, on `e1856781`.
- **How it showed.** After a planned stop, an eighth of 40 players' transactions got `Unable to enter MULTI mode on requested slot`, until the run ended.
- **Cause.** The library learns one slot from each `MOVED`, and sends a `MULTI` only to the node that its map names. A stopping node said `MOVED` once a second, and the others forward.
- **Fix.** A stopping node says it for every such command, so the script holds.
- **What is left.** The slots that the client does not use during the stop, and all of a crashed node's. With a new player each time, 532 of 1,893 rounds still failed.
  [No node that stays can tell this library from one with no cluster mode](../libraries.md#moved).
- **What to do.** Make a new `RedisCluster` after that error.
- **Test.** `TestAStoppingNodeMovesEverySlotOfAClientThatAMapMayHaveLed` in `internal/server`.
