# A slow pipeline outlasted the refusal of its first write

Script: `redis_steady_pipeline_outlasts_refusal`. **Fixed.**

- **Found by** a tester of `74c8987`.
- **How it showed.** 4 MB came steadily at 1 MB/s. The first write got TRYAGAIN and the last ran, so a retry left the older value.
- **Cause.** The refusal's second ran while the pipeline was arriving.
- **Fix.** It counts only silence: not time amid a request, nor while the node may have left input in the socket. A pipeline that takes over five seconds is [still at risk](redis_outage_reorders_pipeline.md).
- **Cost.** A connection that is never silent, and does not send the write again, has that slot's writes refused for five to ten seconds, not one.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
