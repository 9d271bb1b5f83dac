# A jump of the clocks that was undone muted the alert for stuck transfers

Scripts: `trades_undone_jump_mutes_stuck_alert`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy.
- **How it showed.** A transfer had been pending for 10 s, and `picket_transfer_oldest_pending_seconds` was 0.
- **Cause.** The age came from the serial, which is made from the later end of a doubt, and never falls.
- **Fix.** The age is at least how long this head has been delivering the transfer, by its steady clock. *Making serials from the earlier end* lost: a node with no trusted time has none, and it would not mend the serials that are stored. While serials are ahead, a new head counts from 0, and the chain's transfers still count as the younger in a swap.
- **Test.** `TestATransferAgesThoughItsSerialIsOfTheFuture` in `internal/node/courier`.
- **Cost.** One entry in a map for each delivery under way.
