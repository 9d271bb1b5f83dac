# A planned stop still fails go-redis's Watch, for as long as the node is away

**Open.** `07516e4a` has it too.

- **Found by** a tester of [the first fix](studio_planned_stop_fails_transactions.md).
- **How it showed.** After one SIGTERM, `Watch` got `connection refused` for that node's slots: at 7 of 8 clients that call twice a
  second, and at 99 of 150 busy clients on one address. Calm clients' `TxPipelined` and `Pipelined` fail too.
- **Cause.** `Watch` fetches a map only on `READONLY`, and not when it cannot connect. A host got one such warning in 50 ms, however
  many clients it had. And the node left after half a second of quiet, in which a `WATCH` did not count.
- **Tried, and undone.** Warnings were spaced for each host and slot, and a node that had warned anyone stayed its whole three seconds.
  In one run each, 1 of 8 and 1 of 150 clients still failed. It also [failed nearly every call of a plain client](bobbin_stop_fails_plain_go_redis.md).
- **Not tried.** To warn only hosts that have asked for a map. The other nodes could warn too, which fails calls at healthy nodes.
  Neither reaches a client that is idle throughout. Such a program can call `ReloadState` when it cannot connect.
- **Test.** `test/known/quill_planned_stop_still_fails_watch.py`, which is expected to fail.
