# ioredis sends refused commands again to nodes at random

Script: `redis_ioredis_retries_scattered`. **Open.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** `Promise.all([set(k, 1), set(k, 2), get(k)])` succeeded across a short outage, but read an older value or left 1. `pipeline()`, `multi()` and `enableAutoPipelining` were never wrong.
- **Cause.** All three get TRYAGAIN, and the Cluster of ioredis 5.8.2 sends each again to a random node. Order is kept only within a connection.
- **Tried.** MOVED for every misrouted command of ioredis, so that all come to the head. They come in the order of those replies, and one run of two still had 31 wrong reads.
  The head sees the same bytes from a caller who sent them in that order. Only an error that ioredis does not send elsewhere would help, and that would not be TRYAGAIN.
- **Test.** `test/known/redis_ioredis_retries_scattered.py`. A run may miss it.
