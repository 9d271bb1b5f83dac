# The Go client routes by itself, over rueidis's connections

**Problem.** The client must spread reads over a chain's replicas, and find a new head fast enough that a
rolling restart delays no write by more than 250 ms.

**Options.**

1. *rueidis's cluster client.* This was the plan. Reading its source (v1.0.80, `cluster.go`) ruled it out, so
   it was never built or timed. It groups slots by primary, and keeps only the first replica list that it sees
   for each; with more than five nodes most reads would go to a non-member and be forwarded. After a connection
   fails it refreshes its map at a random time within 1 s, rising to 30 s at 1,000 nodes.
2. *One rueidis single-node client per node and kind of request, and our own table of slots.* Chosen. It costs
   about 300 lines. A failed node is avoided until it answers again (`internal/net/near`), and the retry goes at once to another member, which
   forwards it. So a write never waits for the client's map to be refreshed.

**Measured**, with `go test ./test -run - -bench RollingRestart -benchtime 1x`: 400 chains on five nodes, 400
writers, all eight processes restarted in turn. The 32-core machine was overloaded by other work.

| Load average | Slowest write, calm | Slowest write, restarting | Requests lost |
|---|---|---|---|
| 110 | 86 ms | 240 ms | 0 |
| 30 to 55 | 34 ms | 182 ms | 0 |

In the second run nearly all writes over 100 ms began as a node came *back*, not as one left. Reasoned, not
profiled: all 400 chains change their view at that moment.

**Doubt is tracked across attempts.** TRYAGAIN speaks of one attempt only. So a call that has had INDOUBT or a
broken connection reports `ErrInDoubt` until it gets the request's own outcome; IDEXPIRED and NOPERM are not one.

**A wrong guess.** A test destroyed all five original nodes within a second of a spare's joining, and expected the
same client to carry on. The chains did, on the spare alone; the client had never heard of it. No refresh rate
closes that gap, so `Dial` documents it, and the test checks the spare through a new client.

**A bug that load found.** Connecting had the same 2 s limit as a request. On two busy cores under the race detector,
a node's first password check took longer, and `Dial` gave up on all five nodes. Connecting now has 15 s, and goes on
in the background while requests try other nodes.
