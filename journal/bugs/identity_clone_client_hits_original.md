# The clients of a copy of a cluster reached the original

Scripts: `identity_clone_client_hits_original`. **Fixed as far as it can be.** The rest is an assumption in docs/use/promises.md.

- **Found by** independent testing of the fixes for identity.
- **How it showed.** A copy from disk images had one node up. A client that was given only that node erased players in the original.
- **Cause.** The copy's map listed the original's addresses for the nodes that had not started, and both have one ID.
- **First fix.** Rule I8. A manager whose folder was last used at other addresses doubted each node's until a node reported from it, and a starting node lists none that is doubted.
  That left managers that are given the same addresses, which lead elsewhere in their network. They have the folders, flags and answers of the original's after a restart.
- **Second fix.** Since no manager can tell, every manager doubts at every start. We had rejected that, as "every restart would have to leave chains out of `CLUSTER SLOTS`". But a running node reports within a redial,
  and a chain-mate's call will do too, so only a node that starts together with all managers sees it, and briefly. The copy also dials the original's nodes by itself, to forward requests and to store notes.
  Those used to take a manager's address for its identity. Now a node that hears its own managers asks for the same process.
- **Left.** Take two histories. In one, the managers and n1 restart, while n2 runs on and is cut off from the managers. In the other they are copies, and n2 is the original's, cut off from its own.
  Every process holds and hears the same in both. In the first, n2 must let n1 in, or whole chains stop serving after an ordinary restart. In the second, the copy then reaches the original.
- **Test.** `TestManagersThatStartAtTheirOldAddressesListOnlyNodesThatReport`, `TestACopyOfAClusterNamesNoneOfTheOriginalsProcesses` and `TestNodesKeepTheirAddressesWhenAllManagersMove` in `internal/manager`;
  `TestANodeWithALeaderRefusesACopyWhoseManagersHaveTheSameAddresses` in `internal/net/peer`; `TestAWitnessTakesNotesOnlyFromItsOwnManagers` in `internal/net/control`; `TestClientsAreSentToNoNodeWhoseAddressIsLeftOut` in `internal/server`.
  The script, in `test/known`, shows what is left. Its first form, in which the original hears its managers, is now its control.
- **Cost.** After all managers have restarted, a node that starts with them lists itself in `CLUSTER SLOTS` in place of a chain's head until that has reached some manager ([scan.md](../scan.md#independent-testing)). In the case that is left, a cluster client's requests for that chain are thus forwarded, as a plain client's are. Managers send their doubts only to nodes that have some, and less often the more nodes there are. `manager.json` and two messages have new fields, which earlier releases pass over.
