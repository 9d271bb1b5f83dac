# A later write passes one that got MOVED, if the slot's head leaves the node and comes back

Scripts: `callers_k13_pipeline_passes_moved`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (docs/use/pipelines.md): "On one connection, the commands of one slot take effect in the order in which
  they were sent." Steps: a cluster client is connected to a slot's head. That node pauses, and comes back as a plain member. The
  client sends SET k 1. The other members are restarted as planned, until the node is the head again. The rest of the pipeline,
  SET k 2, arrives. The client reads both replies and, as every library does, sends on whatever got MOVED. Expected: k is 2.
  Comes: the first write got MOVED and the second OK, so k ends as 1. --control leaves out the restarts.
- **Cause.** By reading: `MOVED` is lifted as soon as the node can serve the slot again.
- **Tried, and undone.** A `MOVED` stayed for the life of its connection. A node that headed the slot again named itself, on which
  go-redis opens a new connection. For other libraries, the third such batch ended the old one. The script held. But on a healthy
  cluster, [writes were applied twice and calls failed](relay_head_returns_breaks_go_redis.md), which is worse and takes less.
  Nor did it keep the order for go-redis: a tester saw 12 of 12 pipelines reordered, since it sends on to both nodes at once.
- **Not chosen** (reasoned). No timer can tell a stalled pipeline from a new request. One `UNAVAILABLE` lets the next command
  pass. Closing at once has go-redis repeat the writes of its pipeline that were applied. Naming the first target again bounces for ever.
- **Fix.** [Only a node that is stopping says `MOVED`](../libraries.md#moved), and a slot's first one then stays, with the same target.
- **Test.** `TestANodeThatStaysForwardsAndNeverSaysMoved` and `TestAMovedSlotStaysMovedToTheSameNode` in `internal/server`, and the simulator's mutants of P4.
- **Cost.** A client that does not refresh its map [pays a hop](../libraries.md#what-an-old-map-costs).
