# An old refusal ended amid the connection's next pipeline

Script: `redis_old_refusal_splits_pipeline`. **Fixed.**

- **Found by** a tester of `74c8987`.
- **How it showed.** Its first write got the TRYAGAIN that was left over, and its last ran.
- **Cause.** The refusal ended by the clock, or by a repeat, wherever the node had got to.
- **Fix.** It ends only at a break in the input, and after five seconds between two pipelines. Only a pipeline that itself takes five seconds is cut short.
- **Cost.** That of [the slow pipeline](redis_steady_pipeline_outlasts_refusal.md).
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
