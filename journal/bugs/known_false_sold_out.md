# A final "sold out" while the unit stayed in stock

Script: `known_false_sold_out`. **Partly fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A claimant who could not pay held the last unit, with the drop as home. One who could, with the player as home, was refused for lack of stock.
- **Cause.** Only the take waited for goods that might be refunded. The away half went by what was there.
- **Fix.** The away half now waits too, until the transfer is half a second old, which is enough on a healthy cluster. After that it is refused with "finds the goods held by transfers that may yet be refunded". It never says "too little" of goods that may come back.

  It cannot wait for good. Let the holder's other chain be down. In one history that chain has accepted the holder, and the unit is sold; in the other it has refused it, and the unit will come back. The two chains of the waiting claim see the same in both, and the claim is promised an end once those two take writes. Two swaps that each hold what the other asks for would also wait for each other. A REQUIRE and a TXN still go by what is there, which is true at their instant.

  Nor can it end in TRYAGAIN, as the take does. The claim has by then taken its coins, and may have been answered PENDING, which promises an end under that ID. If the ID were free again after the refund,
  `OUTCOME` could never call it over, and a late duplicate could start it anew. So the answer is final for the ID, true, and tells the caller that a new one may do better.

  That shows that some bound is needed, and not that half a second from the take is the best. A claim that a failover has delayed does not wait at all. A longer wait would have
  swaps that block each other end in INDOUBT, and let 64 waiting claims hold up all other transfers between their two chains.
- **Test.** `TestSoldOutIsNotSaidOfAUnitThatMayComeBack` in `internal/command`. `test/known/known_false_sold_out.py` shows what is left.
- **Cost.** A delivery that meets held goods takes up to about 0.6 s longer.
