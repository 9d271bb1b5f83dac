# The clients of a copy of a cluster reached the original

Scripts: `identity_clone_client_hits_original`. **Fixed,** unless the copy's managers have the original's addresses.

- **Found by** independent testing of the fixes for identity.
- **How it showed.** A copy from disk images had one node up. A client that was given only that node erased players in the original.
- **Cause.** The copy's map listed the original's addresses for the nodes that had not started, and both have one ID.
- **Fix.** Rule I8. A manager whose folder was last used at other addresses doubts each node's until a node reports from it, and a starting node lists none that is doubted. A restart at the same addresses doubts nothing.
- **Left.** Managers that are given the same addresses, which lead elsewhere in their network, have the folders, flags and answers of the original's after a restart. Nothing in them differs.
- **Test.** `TestACopyOfAClusterNamesNoneOfTheOriginalsProcesses` and `TestNodesKeepTheirAddressesWhenAllManagersMove` in `internal/manager`; `TestClientsAreSentToNoNodeWhoseAddressIsLeftOut` in `internal/server`.
- **Cost.** After most managers have moved at once, or at their first start on this release, a node that starts with them leaves a chain out of `CLUSTER SLOTS` until its head has reached some manager. `manager.json` and two messages have new fields, which earlier releases pass over.
