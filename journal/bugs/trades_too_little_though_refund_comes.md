# A transfer is refused for good with "has too little to take", though the goods are only held, and then come back

Scripts: `trades_too_little_though_refund_comes`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `trades`.
- **How it showed.** Promise (docs/transfers.md, Goods that are held): Picket says that only if no refund could change it;
  otherwise UNAVAILABLE at home, or HELD away. Steps: a player has a stack of 3 arrows. A sale takes the whole stack with HMOVE,
  while a member of the buyer's chain is paused for a moment. The player gives one arrow away with HGIVE. The buyer cannot pay, so
  the stack comes back. Expected: UNAVAILABLE, and DONE when it is sent again. Comes: a final REFUSED. In the control the sale
  takes the stack with HGIVE ... PRUNE.
- **Cause.** By reading: `leg.escrowField` in internal/command/escrow.go adds the value's hash for `HMOVE`, so the two steps do
  not see each other's escrow.
- **Fix.** None has been tried yet.
- **Test.** `test/known/trades_too_little_though_refund_comes.py`, which is expected to fail.
