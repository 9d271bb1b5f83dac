# A node's planned stop fails go-redis's transactions until it is back, or for a minute

Scripts: `studio_planned_stop_fails_transactions`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** It never answers a WATCH with MOVED, nor a pipelined MULTI on a pool's connection, so the library keeps its
  old map. Promises: on SIGTERM "the Go client and go-redis fail no request" (docs/run/deploy.md, Restart or upgrade); "in a node's
  last three seconds, those connections get MOVED for every command, and the others get it now and then" (docs/use/commands.md,
  Connections). Steps: three busy go-redis cluster clients have default options. One uses Watch, as the shop's Equip does, one
  TxPipelined, and one Pipelined. One node of five gets SIGTERM, and is away for five seconds. A raw connection that has sent
  CLUSTER SLOTS sends it WATCH to EXEC meanwhile. Expected: no request fails. Comes: every transaction on the slots that it headed
  gets "connection refused", though all chains take writes. In the control the clients send a plain SET. With --long the node
  stays away, to show how long it lasts.
- **Cause.** By reading: A `WATCH` goes through `conn.submit` in internal/server/conn.go, which never asks `Session.Moved`
  (internal/server/redis/moved.go), and that gives nothing to the commands after a `WATCH`. And `earnsHint` wants a request that
  is alone, which no command of a pipelined `MULTI` is. The library keeps its old map when such a call fails to connect. With a
  trial build that hinted inside a `MULTI` while draining, `TxPipelined` failed none (1 run). The cause for `WATCH` is by reading.
- **Fix.** A draining node hints to a `WATCH`, and inside a `MULTI`. That cannot help `Watch`: by its source, go-redis follows the
  `MOVED` and keeps its map. It fetches one only on `READONLY`, so its `WATCH` gets that, at most every 50 ms for each host, so that
  one call does not spend all its tries on it.
- **Tried.** With only that, `Pipelined` still failed 1 request of 5,095. So go-redis's pipelines get the hint too, which is safe
  since a `MOVED` stays.
- **Cost.** A client with no cluster mode may get these errors in a node's last three seconds, as it does for single commands.
- **Test.** `TestADrainingNodeHasTransactionsRefreshTheMap` in `internal/server`.
