# A transfer is refused for good with "has too little to take", though the goods are only held, and then come back

Scripts: `trades_too_little_though_refund_comes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `trades`.
- **How it showed.** Promise (docs/use/transfers.md, Goods that are held): Picket says that only if no refund could change it;
  otherwise UNAVAILABLE at home, or HELD away. Steps: a player has a stack of 3 arrows. A sale takes the whole stack with HMOVE,
  while a member of the buyer's chain is paused for a moment. The player gives one arrow away with HGIVE. The buyer cannot pay, so
  the stack comes back. Expected: UNAVAILABLE, and DONE when it is sent again. Comes: a final REFUSED. In the control the sale
  takes the stack with HGIVE ... PRUNE.
- **Cause.** By reading: `leg.escrowField` in internal/command/escrow.go adds the value's hash for `HMOVE`, so the two steps do
  not see each other's escrow.
- **Fix.** `mayGetEnough` looks at both kinds of row. A count whose field is absent is held if any `HMOVE` has that field. The
  mirror case was wrong too: an `HMOVE` of a number is held if refunds by count could reach it. Waiting deliveries name their
  goods without the value, so a ring of both kinds still ends. No row changes, so this needs no format.
- **Cost.** One seek in the escrow when a hash step is refused for an absent field. The escrow has only a hash of the value, so a
  step that wants more than the whole stack also waits for the sale's end before it is refused.
- **Test.** `TestAStackIsHeldWhetherItLeftWholeOrByCount` in `internal/command`.
