# An old refusal ended amid the connection's next pipeline

Script: `redis_old_refusal_splits_pipeline`. **Fixed.**

- **Found by** a tester of `74c8987`.
- **How it showed.** Its first write got the TRYAGAIN that was left over, and its last ran.
- **Cause.** The refusal ended by the clock, or by a repeat, wherever the node had got to.
- **Fix.** It ends only at a break in the input, and after five seconds between two pipelines. Only a pipeline that itself takes five seconds is cut short.
- **Test.** `TestAnOldRefusalDoesNotEndAmidAPipeline` in `internal/server`.
- **Cost.** That of [the slow pipeline](redis_steady_pipeline_outlasts_refusal.md).
