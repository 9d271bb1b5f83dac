# One held claim stops a saturated connection's writes on its slot

Script: `redis_one_held_claim_stops_busy_slot`. **Open.**

- **Found by** a tester of [the fix that keeps writes behind a waiting transfer](redis_whole_pipeline_passes_waiting_transfer.md), on real processes.
- **How it showed.** With no fault, a `TRANSFER` found its goods held for a few milliseconds. The connection's other writes on that slot got `TRYAGAIN` for 1 to 5 s. No answer was wrong.
- **Cause.** The node cannot see where a pipeline ends while its input never runs dry, so the refusal lasts until it catches up, or for five seconds.
- **Tried.** Nothing yet. Without that fix a write passes the transfer, which is worse.
- **Test.** `test/known/redis_one_held_claim_stops_busy_slot.py`.
