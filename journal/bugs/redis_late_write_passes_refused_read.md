# A pipelined read shows a write that comes in a later part

Script: `redis_late_write_passes_refused_read`. **Fixed.**

- **Found by** a developer, in reading the code.
- **How it showed.** `GET wallet` got TRYAGAIN. The `INCR wallet` behind it arrived after that and ran, and the GET's retry showed it.
- **Cause.** A read's refusal [goes to the writes that have arrived](redis_write_passes_refused_read.md), or are arriving without a pause, and to no others.
- **Tried.** A second more, where a link had broken, [failed too many requests](redis_refusals_spread.md), and would only move the limit. No full fix is possible:
  the node sees the same bytes at the same times if the client has had its TRYAGAIN, given the read up, and sent a new write, which must run some time.
  A refusal that [lasts until the read is sent again](redis_outage_reorders_pipeline.md) made the script hold, and stops the slot on such a connection for good.
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself, and the guesses at where a pipeline ends are gone ([why](../refusals.md)).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
