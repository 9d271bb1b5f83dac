# valkey-glide's WATCH loses confirmed updates when a head changes

Scripts: `bobbin_glide_watch_loses_updates`. **Fixed,** by a refusal. `07516e4a` has it too.

- **Found by** a new tester of the fixes to `WATCH`.
- **How it shows.** Twelve cluster clients did `WATCH`, `GET` and an atomic `SET`, through ten planned restarts. 39 and 57 of about 11,500 confirmed coins were lost; on `07516e4a`, 97.
- **Cause.** That library routes each command by its newest map, and holds no connection. So the `WATCH` goes to the old head, and the `EXEC` to the new one.
- **Why nothing gentler works.** The new head gets `MULTI`, `SET` and `EXEC` on a connection that has watched nothing: the very bytes of a transaction that wants no guard.
  No word of the protocol ties two connections to one client. To refuse all transactions for a while after a change of heads bounds nothing, since a program may wait any time after its `WATCH`.
  Valkey itself was not tried.
- **Fix.** `WATCH` is refused to valkey-glide, and to ioredis, which [fails alike](../libraries.md#watch). A library that gives no name cannot be refused.
- **Test.** `TestALibraryThatCanLoseAWatchGetsNone` in `internal/server`, and `TestStockClientsUseMultiWatchAndStreams` in `test`, with both libraries.
- **Cost.** Their programs must use a `TXN` with `REQUIRE`, or a script.
