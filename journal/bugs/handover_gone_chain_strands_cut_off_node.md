# A node that no manager reached had no route to a merged chain's slots

Scripts: `handover_gone_chain_strands_cut_off_node`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** Its transfers to those slots hung for as long as the cut lasted, though both chains took writes.
- **Cause.** Its map named the retired chain, whose members were its only way to the new owner. Gossip brought that chain's last view, which has none.
- **Fix.** A node whose map gives slots to such a chain takes another node's map, by the same checks as a manager's. To pass on only the move would not do: the heir may be a chain that the old map lacks.
- **Test.** `TestANodeTakesAnothersMapOnlyIfThatFollowsItsOwn` in `internal/net/control`, and `TestANodeWantsANewerMapOnceItsOwnRoutesToAChainThatHasGone` in `internal/node`. Only the script shows the two together.
- **Cost.** A new kind of call between nodes, which an earlier release refuses with a line in its log. One whole map for each such node and merge.
