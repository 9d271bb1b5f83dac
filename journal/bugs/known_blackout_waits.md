# After a power cut of everything, one missing node stops all its chains

Script: `known_blackout_waits`. **A limit by default; the setting `restart-from=most` ends it** ([the design](../restart-from-most.md)).

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Three managers and four sound replicas ran, and no chain served until an operator acted.
- **Cause.** A chain that starts again waits for every member's disk (C3), since any of the others might be an old one.
- **Fix.** None is possible within promise 1, which lets four disks of five be old. Take two histories. In one, the power goes after purchase 100, and n5 never returns. In the other, purchase 101 is
  acknowledged too, and n1 to n4 come back on snapshots from just before it. A whole chain tells the managers nothing of its writes, and the time of day may be anything, so all that runs is the same in both.
  A chain that starts by itself in the first loses a purchase in the second, though n5 has it. Only an outside record of every write, or a bound on old disks, could tell them apart.
  Status names the node and `picket node lost`, which ends the wait.
- **Test.** The script, in `test/known`, which is expected to fail. `TestAChainThatWaitsForNodesNamesTheCommandThatEndsIt` in `internal/protocol/plan`.
- **Cost.** None.
