# A write in the same packet passed a TRANSFER that waited for a refund

Script: `redis_whole_pipeline_passes_waiting_transfer`. **Fixed.**

- **Found by** a tester of [the first fix](redis_write_passes_waiting_transfer.md), whose limit still holds.
- **How it showed.** About one in a thousand pipelines of a TRANSFER and a SET got TRYAGAIN and OK. With 200 reads between the two, all did.
- **Cause.** The refusal went to the writes in the lane, and not to those that had arrived and were yet to be parsed.
- **Fix.** It goes to those too, until the input pauses. That is for five seconds at most, which the transfer's retries do not renew.
- **Cost.** A connection that the node never catches up with can have that slot's writes refused for those five seconds, even with no fault, and though the goods were held only for a moment. A tester measured 1 to 5 s.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestHeldGoodsRefuseOnlyTheirOwnClaim` in `internal/server`.
