# A final "sold out" while the unit stayed in stock

Scripts: `known_false_sold_out`, `economy_claim_refused_in_failover`. **Fixed**, but for a limit that has no fix.

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A claimant who could not pay held the last unit, with the drop as home. One who could, with the player as home, was refused for lack of stock.
- **Cause.** Only the take waited for goods that might be refunded. The away half went by what was there.
- **Fix.** The away half now waits too. From format 8 the courier counts the time, from when it first hears that the goods are held. At first that was half a second, so any failover of the holder's other chain still had the claim refused.
  Now it is 15 s, and half a second only for a claim that keeps others waiting: transfers that are queued behind its window, or a delivery that wants the goods which it holds itself. Such a delivery comes to the claim's own head, so no message changes.
  After that it is refused with "finds the goods held by transfers that may yet be refunded". It never says "too little" of goods that may come back. The example shop used to turn that into "sold out", and no longer does.

  It cannot wait for good. Let the holder's other chain be down. In one history that chain has accepted the holder, and the unit is sold; in the other it has refused it, and the unit will come back. The two chains of the waiting claim see the same in both, and the claim is promised an end once those two take writes. Two swaps that each hold what the other asks for would also wait for each other. A REQUIRE and a TXN still go by what is there, which is true at their instant.

  Nor can it end in TRYAGAIN, as the take does, for that says that the same ID may run again. The claim has by then taken its coins. In one history nobody has asked after it. In another, any replica has
  answered `OUTCOME` with PENDING, which promises DONE or a refusal with no further request. A read leaves no trace, so the head cannot tell them apart, and must keep that promise in both.
  So the answer is final for the ID, is true, and tells the caller that a new one may do better.

  From format 9 that answer has its own word, `HELD`, so a caller need not read its text to tell it from "sold out". It ends with `(TXN step N)`, because that is how the released Go client
  knows that an error which it has never heard of is final: without it, a claim that had waited through an `INDOUBT` would stay in doubt for good. That client reports `ErrInvalid`, and the new one `ErrHeld`, which is an `ErrRefused` too.
  Until `picket upgrade` the word stays `REFUSED`. A second word after `REFUSED` would have broken nothing, but a caller that goes by the first word would still have said "sold out".

  The length of the wait is a choice, and any leaves this case. The short one stays where the long one would have swaps that block each other end in INDOUBT,
  or let 64 claims hold up all other transfers between two whole chains because a third is failing.
- **Test.** `TestSoldOutIsNotSaidOfAUnitThatMayComeBack` in `internal/command`; `TestAClaimThatAFailoverHasDelayedWaitsForARefund`, `TestAClaimOutwaitsAFailoverOfTheHoldersChain`, `TestSwapsThatBlockEachOtherEndSoonAndAlone` and `TestQueuedClaimsWaitForARefundTogether` in `internal/node/courier`; `TestAUnitThatIsHeldIsNotCalledSoldOut` in `examples/shop`. `test/known/known_false_sold_out.py` shows what is left.
- **Cost.** A delivery that meets held goods takes up to about 15 s longer, though its own two chains are whole. Its caller gets INDOUBT meanwhile, and its coins are away. From format 8 a delivery has one more word.
