# In a go-redis pipeline, a GET showed the TXN behind it

Script: `redis_goredis_repeat_reorders`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A write to a short chain, then a GET and a TXN on a whole one. The GET returned what the TXN had written.
- **Cause.** go-redis was let repeat a pipeline whose only writes had IDs. Those are applied once, but the reads run again.
- **Fix.** The TRYAGAIN is bare also if a TXN behind it follows any other kind of request. `CLUSTERDOWN`, which go-redis treats alike, goes by the same rule.
  The limits of [the older fix](redis_goredis_pipeline_repeats.md) hold here too. No server can keep go-redis from repeating a pipeline whose connection broke.
  One line of `TestGoRedisIsNotToldToRepeatWritesThatWereApplied` asked for the old answer, and now has its read last.
- **Cost.** go-redis does not retry such a pipeline by itself.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestGoRedisIsNotToldToRepeatAWriteThatWaitsForTheMap` in `internal/server`.
