# After a broken link, a pipeline's last write passed those before it

Script: `redis_broken_link_reorders_pipeline`. **Fixed.**

- **Found by** a developer, in reading the code.
- **How it showed.** A head died with a forwarded read and writes under way. The read got TRYAGAIN, and so did the writes that had yet to be sent. The last write came 50 ms later and ran, and the client's retries then overwrote it.
- **Cause.** That refusal covers only what has arrived. A second more [fails too many requests](redis_refusals_spread.md).
- **Fix.** After 512 bytes or more those writes get INDOUBT, like the ones before them, and no client sends that again by itself. The read's retry [can still show a late write](redis_late_write_passes_refused_read.md).
- **Cost.** Their callers are not told that they had no effect. On a connection that the node never catches up with, that goes for the slot's writes of five to ten seconds.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestAReadIsNotTriedAgainOnceAWriteBehindItMayHaveRun` in `internal/server`.
