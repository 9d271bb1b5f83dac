# After an upgrade, a restarted node could not reach one that no manager heard

Scripts: `core_unreported_node_unreachable`. **Fixed.**

- **Found by** independent testing of the fix for [copies of a cluster](identity_clone_client_hits_original.md), which caused it.
- **How it showed.** One node was cut off from the managers while they were upgraded. A node that restarted then never rejoined their chains.
- **Cause.** The first one's address was doubted, and a doubted address was not dialled either.
- **Fix.** Doubts keep only clients away. A node dials all the same, since another cluster's node would refuse it (I5), and believes an address from which a node with its own managers calls.
- **What that left.** A node of `24e875b` or earlier may take any caller, and [may be the original of a copy](identity_clone_dials_older_original.md). It stays out of reach until it reaches a manager.
- **Since.** [No such node can be in a cluster any more](../old-formats.md). It is refused, with the step to take, which `TestAnOlderClusterIsToldTheStepToTake` in `test` shows.
  The script rolled from `283f004`, and is gone with that way of upgrading.
- **Test.** `TestANodeThatNoManagerHearsIsDialledAndBelieved` in `internal/net/control`, and `TestOnlyACallerWithOurManagersIsBelieved` in `internal/net/peer`.
- **Cost.** Until such a node calls, the restarted one forwards for the chains that it heads, but does not list them in `CLUSTER SLOTS`.
