# Claims on a drop end in HELD, for good, though the drop is the home of all of them, it has stock, and the players can pay

Scripts: `studio_drop_claims_get_held`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** Promise (docs/use/transfers.md, A drop): "Make either the player or the drop the home of all claims. Then no
  claim gets HELD, and exactly the stock is sold." Steps: 100 players each try to buy an offer that is gone, and then claim one of
  100 crowns. A node of the market's chain, which has neither the players nor the drop, is paused, so their coins are away until
  it has been failed over, in about a second. Expected: 100 crowns are sold. Comes: most claims get HELD, since the drop's away
  halves want the players' coins, and over 64 are under way. In the control no node is paused. With --player-home the players are
  the homes, and the promise holds.
- **Cause.** By reading: With the drop as home, the coins are taken away from home, where `runAway` in internal/command/escrow.go
  meets the player's own escrow. `Courier.carry` in internal/node/courier/courier.go ends the wait after half a second if the lane is
  crowded. The page describes that wait one section earlier, so the sentence on drops is true only with the player as home.
- **Fix.** The short wait was there only to free the window. A delivery that meets held goods in a crowded lane now waits outside
  the window, as one to a sealed tag does, and so gets its whole 15 s. A lane has room for 4,096 of them.
- **Not chosen.** Waiting 15 s inside the window would let a third chain's failure hold up all transfers between two whole chains.
- **What is left.** Coins that stay held for 15 s still end a claim in `HELD`, which [has no fix](known_false_sold_out.md). The page
  on drops now says so. Past 4,096 waiting deliveries, the rest get half a second as before.
- **Cost.** A goroutine, and two tries a second, for each that waits. With the drop as home, its unit is held meanwhile.
- **Test.** `TestACrowdOfClaimsOutwaitsAFailoverAndHoldsUpNoOtherTransfer` in `internal/node/courier`.
  `TestQueuedClaimsWaitForARefundTogether` required the bug of 640 claims. It now requires the short wait of 640 beyond the 4,096.
