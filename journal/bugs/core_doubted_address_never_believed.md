# Nodes that had swapped addresses were doubted for good

Scripts: `core_doubted_address_never_believed`. **Fixed.**

- **Found by** independent testing of the fix for [copies of a cluster](identity_clone_client_hits_original.md), which caused it.
- **How it showed.** Everything restarted, the managers at new addresses and the nodes at each other's. No chain served again.
- **Cause.** A manager's first map doubted an address unless the node that it listed there had reported from it. Another node's report had come already, and only a first report lifts a doubt.
- **Fix.** An address from which any node has reported is not doubted.
- **Test.** `TestAnAddressIsBelievedWhicheverNodeReportsFromIt` in `internal/net/control`.
- **Cost.** None.
