# The Go client moved to another cluster

Scripts: `identity_client_changes_cluster`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** A node of another cluster got an address that the client knew. Hundreds of acknowledged commits went there.
- **Cause.** Nothing on the client port named the cluster, and rueidis redials unasked.
- **Fix.** Rule I7. Each connection asks `PICKET CLUSTER` before it is used, and rueidis may not redial. `Dial` fails if the given nodes are of two clusters.
- **Test.** `TestAClientStaysWithItsCluster`, `TestAnIdleConnectionIsNotRedialedUnchecked` and `TestDialRefusesNodesOfTwoClusters` in `client`.
- **Cost.** One round trip for each connection. `Dial` waits up to 2 s for a given node that is silent and not in the layout. A program must dial again after a restore into a new cluster. Nodes of an earlier release cannot be checked, and stock clients and `picket bench` do not check.
