# Pipelines that the manual calls safe run out of order, with no fault

Scripts: `apps_safe_pipelines_reordered`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** Of 100 times `SET k 5`, an increment, `GET k`, the GET did not give 6 in: - 75 to 78 with ioredis's
  `call("TXN", ...)`, as buy.ts spells it, not awaited singly. In one run 2 keys *ended* wrong, since the TXN passed the SET. - 85
  with `enableAutoPipelining` and `fcall("txn", ...)`. - 75 with rueidis's `DoMulti`, set up for zones as commands.md advises
  (which needs `SendToReplicas`). - 79 with redis-py 4.3's `pipeline()` and `read_from_replicas`. - Seen once, not in the script:
  76 with glide's non-atomic batch and the advised `readFrom`, and 80 with node-redis's `useReplicas`. go-redis and every MULTI
  tried held.
- **Cause.** By reading: in the libraries; the server keeps its order on each connection. They send reads to a replica beside the
  writes. Presumably (not traced), ioredis knows no key of `TXN`, so it picks any node, and its automatic pipelines go by the
  first argument, which for FCALL is no key. I see no fix in the server: the table is what is false.
- **Tried.** Refusing commands anywhere but at the head fails healthy clients. Redirecting them mends only a pipeline whose read comes
  last, and none of ioredis's ([measurements](../scattering-clients.md)).
- **Test.** `test/known/apps_safe_pipelines_reordered.py`, which is expected to fail.
