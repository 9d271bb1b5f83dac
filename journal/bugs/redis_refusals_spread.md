# A moving head had a busy connection's writes refused for a second

No script. **Fixed.**

- **Found by** CI, on `4ee9624`.
- **How it showed.** `TestOrderHoldsThroughChangesWithLargeReplies` failed now and then: under half of a client's requests succeeded. The median had fallen from 79% to 63%.
- **Cause.** A write that was turned away got TRYAGAIN if a later one had passed it, or was in doubt. Since the first fix of `redis_outage_reorders_pipeline`, each such refusal went on for a second.
- **Fix.** No later write passes it any more, and one in doubt ends by itself, so the write is tried again at the new head. The test is as it was, and its median is 80% or more.
- **Cost.** None.
- **Since then.** A write that is turned away is refused if the next is in doubt. That no longer spreads, since [a refusal is not remembered](../refusals.md).
- **Test.** `TestNoWritePassesOneThatIsTurnedAway` and `TestAWriteThatIsTurnedAwayIsRefusedIfTheNextIsInDoubt` in `internal/server`.
