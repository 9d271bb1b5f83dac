# ioredis sends refused commands again to nodes at random

Script: `redis_ioredis_retries_scattered`. **Fixed** for refusals. The rest is **a limit** of that library ([what to use](../../docs/use/pipelines.md#client-libraries)).

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** `Promise.all([set(k, 1), set(k, 2), get(k)])` succeeded across a short outage, but read an older value or left 1. `pipeline()`, `multi()` and `enableAutoPipelining` were never wrong.
- **Cause.** All three get TRYAGAIN, and the Cluster of ioredis 5.8.2 sends each again to a random node. Order is kept only within a connection.
- **Tried.** MOVED for every misrouted command of ioredis, so that all come to the head. They come in the order of those replies, and one run of two still had 31 wrong reads.
  The head sees the same bytes from a caller who sent them in that order. Only an error that ioredis does not send elsewhere would help, and that would not be TRYAGAIN.
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself ([why](../refusals.md)). When a node dies, ioredis still scatters the commands that it had sent there, with no error from any node.
- **Also tried.** `UNAVAILABLE` for its misrouted commands left no wrong read. But with no fault it failed 39% of requests around a split, and all those of a client without cluster mode ([measurements](../scattering-clients.md)).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`. `test/known/redis_ioredis_retries_scattered.py` now kills a node, and shows what is left. A run may miss it.
