# A tour of the masters missed the keys of one that was replaced under a new name

Scripts: `tide_tour_misses_replaced_master`. **Fixed.**

- **Found by** a tester of [the fix for an empty folder](callers_k19_scan_tour_short.md). `07516e4a` has it too.
- **How it showed.** A master lost its folder, and a node of a new name started at its address. A tour of the old map met 500 of 1,000 keys, with no error (5 of 5).
- **Cause.** The manager told an empty node to stand in for every slot only if it knew its name. A client's map has addresses.
- **Fix.** A known address counts as well.
- **A second fix.** A manager could not tell a node after `picket node forget`, or one that kept its folder and took a master's address.
  So [the folder now records its address](../libraries.md#tours), and any node that is new or has another one covers every chain.
- **Test.** `TestAnEmptyNodeIsToldThatItTakesAKnownNameOrAddress` in `internal/net/control`, and `TestANodeScansEveryChainUnlessItsFolderHasServedAtItsAddress` in `test`.
- **Cost.** For at least an hour, such a node's `SCAN` and `KEYS` cover the whole cluster.
