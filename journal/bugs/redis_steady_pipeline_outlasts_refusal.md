# A slow pipeline outlasted the refusal of its first write

Script: `redis_steady_pipeline_outlasts_refusal`. **Fixed, up to five seconds.**

- **Found by** a tester of `74c8987`.
- **How it showed.** 4 MB came steadily at 1 MB/s. The first write got TRYAGAIN and the last ran, so a retry left the older value.
- **Cause.** The refusal's second ran while the pipeline was arriving.
- **Fix.** It counts only silence: not time amid a request, nor while the node may have left input in the socket. A pipeline that takes over five seconds is [still at risk](redis_outage_reorders_pipeline.md).
- **Test.** `TestARefusalLastsWhileItsPipelineIsArriving` in `internal/server`.
- **Cost.** A connection that is never silent, and does not send the write again, has that slot's writes refused for five to ten seconds, not one.
