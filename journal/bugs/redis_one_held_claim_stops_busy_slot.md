# One held claim stops a saturated connection's writes on its slot

Script: `redis_one_held_claim_stops_busy_slot`. **Fixed.**

- **Found by** a tester of [the fix that keeps writes behind a waiting transfer](redis_whole_pipeline_passes_waiting_transfer.md), on real processes.
- **How it showed.** With no fault, a `TRANSFER` found its goods held for a few milliseconds. The connection's other writes on that slot got `TRYAGAIN` for 1 to 5 s. No answer was wrong.
- **Cause.** The node cannot see where a pipeline ends while its input never runs dry, so the refusal lasts until it catches up, or for five seconds.
- **First fix.** If the node has been behind with the connection for 20 ms, the transfer is tried again in its place for half a second, as `TAGERASE` is, and nothing is refused.
  A first try waited on any connection with unread input. With a chain down, pipelines of such a transfer and 100 reads then fell from 2,400 a second to 2.

  That left a hold that lasts longer, any in the five seconds after that, or a transfer that another has passed already. To try that one again would change their order without a word.
- **Cost of that.** A hold that lasts delays all of such a connection's replies by half a second, [at most once in five seconds](redis_held_claims_stall_connection.md).
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself. So held goods refuse only their own claim ([why](../refusals.md)).
- **Test.** `TestHeldGoodsRefuseOnlyTheirOwnClaim` in `internal/server`.
