# go-redis applied a pipelined write four times

Script: `redis_goredis_pipeline_repeats`. **Partly fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** A pipeline's first command was for a chain that said TRYAGAIN, and its second for a whole chain. No connection broke.
- **Cause.** go-redis sends the whole pipeline again if the first reply is TRYAGAIN, and Picket applies each chain's part by itself.
- **Fix.** A client that has named itself go-redis gets INDOUBT in place of a TRYAGAIN with a plain write, or input that is not yet parsed, behind it. Two cases are left. One is a client that does not name itself. The other is a pipeline that arrives in parts, of which the first ends with a whole request, has no plain write, and is answered before the next comes.
- **Test.** `TestGoRedisIsNotToldToRepeatWritesThatWereApplied` in `internal/server`. `test/known/redis_goredis_pipeline_repeats.py` shows the first case that is left.
- **Cost.** go-redis no longer retries such a pipeline by itself.
