# A write passed a TRANSFER that waited for a refund

Script: `redis_write_passes_waiting_transfer`. **Fixed.**

- **Found by** reading, and then shown on real processes.
- **How it showed.** The TRANSFER got TRYAGAIN, `SET wallet 100` behind it ran, and the retry left 95.
- **Cause.** That TRYAGAIN held nothing back.
- **First fix.** It fences its lane against all but other transfers, and the writes that are in the lane get it too.

  That left a write in a later part of the pipeline, which comes once the transfer has been answered. The node sees the same bytes if that is another caller's on a shared connection.
  The transfer is retried for as long as another chain is down, so to refuse those would stop a slot of a whole chain for all that time.
- **Tried.** A refusal that [lasts until its request is sent again](redis_outage_reorders_pipeline.md). The script then holds, but a caller who gives up stops the slot on that connection for good.
- **Cost of that.** On a shared connection, another caller's write on that slot gets TRYAGAIN if it comes together with such a transfer.
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself, and the guesses at where a pipeline ends are gone ([why](../refusals.md)).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
