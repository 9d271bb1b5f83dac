# A write passed thousands of transfers whose goods were held

Script: `redis_write_passes_many_claims`. **Fixed.**

- **Found by** a tester of [the fix that keeps reads behind refused writes](redis_read_passes_refused_erasure.md), before its release.
- **How it showed.** In one unbroken pipeline, a SET ran behind some 2,000 TRANSFERs of its slot that got `TRYAGAIN`.
- **Cause.** Their keys counted toward the limit on refused keys, at which the connection also forgot its waiting claims.
- **Fix.** The limit leaves those alone. There is at most one for each slot.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestHeldGoodsRefuseOnlyTheirOwnClaim` in `internal/server`.
