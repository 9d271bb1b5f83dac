# A transfer is stranded if its head has no sound link to the other chain

Scripts: `pulse_relay_still_strands_transfers`. **Fixed.**

- **Found by** a tester of [the fix for one cut link](ledger_one_cut_link_strands_transfers.md). `07516e4a` has it too.
- **How it showed.** The home's head was cut from all five members of the other chain, or lost large packets to the first two. Both chains took every write for 40 s,
  and the goods were in neither place until the links came back.
- **Cause.** Only the other chain's members were asked to relay, always in one order, and a try ended at the first that left it in doubt.
- **Fix.** Once a delivery has gone unanswered for 3 s, three tries in four go by way of any other node of the cluster, picked at random.
  Each is a try like any other, and first checks that the transfer is unsettled (T2). Remembering a way for each chain was rejected by reasoning: small deliveries pass where large ones do not, and would keep resetting it.
  Not mended: clients' forwarded writes, moves, and asking another chain for an outcome take no such detour.
- **Test.** `TestATransferGoesRoundCutLinksToAWholeChain` in `test`.
- **Cost.** None while links work. Under this fault each transfer takes some seconds.
