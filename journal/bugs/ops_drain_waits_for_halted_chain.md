# A drain waited in silence for a halted chain

Script: `ops_drain_waits_for_halted_chain`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** The runbook said to drain the node with a chain's other history before giving that up. The node was soon in no chain, but the command never returned, and said nothing.
- **Cause.** It waits until every chain is whole and writable, and the halt ends only with the step after the drain.
- **Fix.** It still waits, since that disk is needed until an operator has chosen, and now says why. The runbook uses `--no-wait`, and `picket status`.
- **Test.** `Example_drainBesideAHaltedChain` in `cmd/picket`.
- **Cost.** None.
