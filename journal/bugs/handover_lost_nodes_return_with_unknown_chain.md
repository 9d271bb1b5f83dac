# Lost nodes returned with a chain that the rebuild had never heard of

Scripts: `handover_lost_nodes_return_with_unknown_chain`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** Every chain halted, and each rebuild raised the alarm again.
- **Cause.** The rebuild took its chains from the newest summary, which was now that of the first rebuild, and passed over the others that nodes held.
- **Fix.** A rebuild has every chain that a node holds or that a tenure names, and gives each slot to its latest owner. It asks for consent if that takes slots from a chain which served them. [The design](../rebuilding-the-layout.md) lists what is left.
- **Test.** `TestM5DisksThatReturnGetTheirSlotsInTheNextRebuild` and `TestM5ConsentIsAskedBeforeAChainLosesSlotsThatItServed` in `internal/protocol/plan`.
- **Cost.** The return of such nodes still halts the cluster until one more rebuild.
