# One held claim stops a saturated connection's reads of its keys

Script: `redis_held_claim_stops_busy_reads`. **Fixed.**

- **Found by** a tester of [the fix that keeps reads behind refused writes](redis_read_passes_refused_erasure.md), before its release.
- **How it showed.** With no fault, a `TRANSFER` found its goods held, and another passed it. The connection's reads of its keys got `TRYAGAIN` for up to 5 s. No answer was wrong.
- **Cause.** As for [the slot's writes](redis_one_held_claim_stops_busy_slot.md): the node cannot see where a pipeline ends while its input never runs dry.
- **Tried.** `96b4ed3` serves those reads, which then miss a transfer that the client sends again by itself. That is worse, so the fix stays.
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself. So held goods refuse only their own claim ([why](../refusals.md)).
- **Test.** `TestHeldGoodsRefuseOnlyTheirOwnClaim` in `internal/server`.
