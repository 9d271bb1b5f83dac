# Transfers that were held up starved the same Client's purchases

Scripts: `client_stuck_transfers_starve`. **Fixed.**

- **Found by** further independent testing of `283f004`, in its part on client.
- **How it showed.** With 200 transfers a second to a chain that took no writes, purchases on a whole chain all failed.
- **Cause.** They shared a connection, on which each transfer waited a second and was then sent again.
- **Fix.** Transfers that wait have connections of their own. Once one is known to be under way, it is repeated with `NOWAIT`, at growing intervals.
- **Test.** `TestATransferThatIsHeldUpHoldsUpNoPurchase` in `client`.
- **Cost.** One more connection to a node. A transfer that was held up learns its outcome up to a second late. The first second of one still delays other transfers to the same head.
