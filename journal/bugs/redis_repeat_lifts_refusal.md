# A command that a pipeline had twice was taken for its retry

Script: `redis_repeat_lifts_refusal`. **Fixed.**

- **Found by** a tester of `74c8987`.
- **How it showed.** `INCR n; SET level 1; ...; INCR n; SET level 2` got TRYAGAIN, TRYAGAIN, 1 and OK.
- **Cause.** The same bytes in any later read of the socket ended the refusal.
- **Fix.** A plain write does so only after a break in the input, since the last write that was refused. One that follows a break [looks just like a retry](redis_outage_reorders_pipeline.md).
- **Cost.** On a shared connection, the retry of a plain write may be refused once more.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
