# phpredis's cluster client can lose a WATCH

Scripts: `ferry_phpredis_watch_goes_elsewhere`. **A limit.** By reading, `e1856781` has it too.

- **Found by** a tester of [the rules for libraries](../libraries.md), after which the manual called phpredis safe.
- **How it showed.** A wallet's head is down when the client first needs it, and is back before the `MULTI`. The `EXEC` overwrites a purchase.
  A client that had a connection to that node already gets an error.
- **Cause.** If the library cannot connect to a master, it sends the command to any other node, and expects `MOVED`. Picket forwards the `WATCH`,
  and keeps it on that connection. The `MULTI` goes only to the master in the map.
- **Why it stays.** The library gives no name, so its `WATCH` is the same bytes as that of a client with no cluster mode, which any node must serve.
  Its `EXEC` is the same bytes as one that wants no guard.
- **What to do.** Use a `TXN` with `REQUIRE`, or a script.
- **Test.** `test/known/ferry_phpredis_watch_goes_elsewhere.py`, which is expected to fail.
