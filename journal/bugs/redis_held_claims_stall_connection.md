# Transfers whose goods were held stalled their connection

Script: `redis_held_claims_stall_connection`. **Fixed.**

- **Found by** a tester of [the fix that has such a transfer wait](redis_one_held_claim_stops_busy_slot.md), before its release.
- **How it showed.** With another chain down, a pipeline with 40 such transfers among plain SETs took 7.3 s, against 0.9 s before.
- **Cause.** Each slot's transfer waited half a second in vain, which kept the node far behind, so that the next one waited too.
- **Fix.** After a wait in vain, no transfer on that connection waits for five seconds.
- **Cost.** In those five seconds, a short hold has its slot's writes refused, as in `96b4ed3`.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestHeldGoodsRefuseOnlyTheirOwnClaim` in `internal/server`.
