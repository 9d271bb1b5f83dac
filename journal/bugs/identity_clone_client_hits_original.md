# The clients of a copy of a cluster reached the original

Scripts: `identity_clone_client_hits_original`. **Partly fixed:** open if the copy's managers have the original's addresses.

- **Found by** independent testing of the fixes for identity.
- **How it showed.** A copy from disk images had one node up. A client that was given only that node erased players in the original.
- **Cause.** The copy's map listed the original's addresses for the nodes that had not started, and both have one ID.
- **Fix.** Rule I8. A manager whose folder was last used at other addresses doubts each node's until a node reports from it, and a starting node lists none that is doubted. A restart at the same addresses doubts nothing.
- **Left.** Managers that are given the same addresses, which lead elsewhere in their network, have the folders, flags and answers of the original's after a restart. Nothing in them differs.
  Take two histories. In one, the managers and n1 restart, while n2 runs on and is cut off from the managers. In the other they are copies, and n2 is the original's, cut off from its own.
  Every process holds and hears the same in both. In the first, n1 must reach n2 and name it to clients, or whole chains stop serving after an ordinary restart. In the second that is the bug.
  While the original's n2 does hear its managers, it could tell, by two processes at one address. That was not built: a client is told of n2 before n2 is asked, so every restart would have to leave chains out of `CLUSTER SLOTS`, and the case above would remain.
- **Test.** `TestACopyOfAClusterNamesNoneOfTheOriginalsProcesses` and `TestNodesKeepTheirAddressesWhenAllManagersMove` in `internal/manager`; `TestClientsAreSentToNoNodeWhoseAddressIsLeftOut` in `internal/server`. The script, in `test/known`, shows what is left.
- **Cost.** After most managers have moved at once, or at their first start on this release, a node that starts with them leaves a chain out of `CLUSTER SLOTS` until its head has reached some manager. `manager.json` and two messages have new fields, which earlier releases pass over.
