# Nodes followed an unrelated manager

Scripts: `identity_stranger_confirms_majority`, `identity_stranger_steals_nodes`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** A manager with no cluster ran at a replaced manager's address. It confirmed a majority for a short chain, or drew all reports away from the true leader.
- **Cause.** A node followed the highest term at any address.
- **Fix.** Rule I1. A manager with no cluster is not the leader of a node that has one. It still gets reports while there is no leader, for a rebuild.
- **Test.** `TestANodeIsNotLedByAManagerWithNoCluster` in `internal/net/control`.
- **Cost.** None.
