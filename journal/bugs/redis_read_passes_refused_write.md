# A pipelined read missed the write before it

Script: `redis_read_passes_refused_write`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** redis-py pipelined `SET k new; GET k` just before a short chain took writes again, and returned OK and the old value.
- **Cause.** The SET gets TRYAGAIN, the GET is served, and redis-py sends only the SET again. Each reply is true of its own attempt.
- **First fix.** A read that names a key of a refused write is refused too, if it had arrived by then. Reads of other keys are served.

  That left a read in a later part of the pipeline, which arrives after the refusal. The node sees the same bytes at the same times if another caller on a shared connection
  reads that key, or the same caller does after hearing of the refusal. To refuse those would stop a player's reads for as long as a purchase is retried, and reads must go on in an outage.
- **Tried.** A refusal that [lasts until its request is sent again](redis_outage_reorders_pipeline.md). The script then holds, but a caller who gives up stops the slot on that connection for good.
- **Cost of that.** On a shared connection, another caller's read gets TRYAGAIN if it comes together with a refused write of its key.
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself, and the guesses at where a pipeline ends are gone ([why](../refusals.md)).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
