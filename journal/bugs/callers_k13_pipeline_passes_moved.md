# A later write passes one that got MOVED, if the slot's head leaves the node and comes back

Scripts: `callers_k13_pipeline_passes_moved`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (docs/pipelines.md): "On one connection, the commands of one slot take effect in the order in which
  they were sent." Steps: a cluster client is connected to a slot's head. That node pauses, and comes back as a plain member. The
  client sends SET k 1. The other members are restarted as planned, until the node is the head again. The rest of the pipeline,
  SET k 2, arrives. The client reads both replies and, as every library does, sends on whatever got MOVED. Expected: k is 2.
  Comes: the first write got MOVED and the second OK, so k ends as 1. --control leaves out the restarts.
- **Cause.** By reading: `MOVED` is lifted as soon as the node can serve the slot again.
- **Fix.** A `MOVED` now stays for the life of its connection. A node that heads the slot again names itself in it, on which
  go-redis opens a new connection. For libraries that try again on the old one, the third such batch ends it, once all that was read
  is answered. Picket's Go client is exempt, since its calls have no order among them.
- **Not chosen** (reasoned). No timer can tell a stalled pipeline from a new request. One `UNAVAILABLE` lets the next command
  pass. Closing at once has go-redis repeat the writes of its pipeline that were applied. Naming the first target again bounces for ever.
- **Cost.** A connection that has asked for the map and had a `MOVED` is replaced when the slot comes back. That uses one of
  go-redis's redirections, or three of another library's, and can fail requests that are on their way on a shared connection.
- **Test.** `TestNoWritePassesAMovedOneThoughTheHeadComesBack` in `internal/server`. The simulator's lanes no longer excuse such a
  pipeline, and have a mutant for it. `TestASlotStaysMovedOnItsConnection` had required the lifting.
