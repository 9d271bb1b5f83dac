# node-redis's tour missed keys after a reconnect

Scripts: `check_node_redis_reconnect_loses_keys`. **Fixed.**

- **Found by** an independent record of `e1856781`.
- **How it showed.** The library reconnected amid a tour, and then the last master stopped. The tour met 250 of 400 keys, with no error.
- **Cause.** The connection had the chains that the scan had skipped, and a new one took "no record" for "none".
- **Fix.** With no record, every slot before the cursor counts as skipped. Two scans that come to one cursor share their records.
- **Test.** `TestNodeRedisIsToldOfSuchAChainAfterAReconnect` in `internal/server`.
- **Cost.** [A needless error](../libraries.md#tours), now and then.
