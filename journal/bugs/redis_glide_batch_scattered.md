# valkey-glide scatters a batch once a node has gone

Script: `redis_glide_batch_scattered`. **A limit** of that library ([what to use](../../docs/use/pipelines.md#client-libraries)).

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** Amid planned restarts, the non-atomic batch `SET k 1; SET k 2; GET k` succeeded, but read an older value or left 1. Atomic batches were never wrong. The tester saw stale reads with Redis Cluster 7.0 too.
- **Cause.** With its connection to a head gone, glide 2.5.3 sends each command of a batch to a different node. Order is kept only within a connection.
- **Tried.** MOVED from a stopping node for every command of a client that names itself glide, and then for every misrouted command from any node. Of about 3,500 batches, 146 and 169 read an older value, against 151.
  No node can do better: it sees one command on one connection, just as from a caller who sent only that, and nothing says what came before it.
- **Also tried.** `UNAVAILABLE` for its misrouted commands left 15 wrong reads of 231, and failed a third of its batches after splits with no fault ([measurements](../scattering-clients.md)).
- **Test.** `test/known/redis_glide_batch_scattered.py`.
