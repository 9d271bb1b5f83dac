# A pipelined read missed a write that got MOVED

Script: `redis_read_passes_moved_write`. **Fixed.**

- **Found by** a developer, from a tester's lead, on real processes.
- **How it showed.** With no fault, a misrouted `SET` got MOVED, and the `GET` of its key far down the pipeline had the old value. A client that follows the MOVED returns OK and that value.
- **Cause.** Reads got MOVED only for the hint's second, which could end amid a pipeline.
- **Fix.** The slot's reads get MOVED for as long as [its writes do](redis_outage_reorders_pipeline.md), and with the same limit. The head serves them, so none is lost. `PICKET DIRECT` still gets this replica's answer.
  A first try treated MOVED [as TRYAGAIN](redis_read_passes_refused_write.md), and the script still failed, since a long pipeline has short pauses.
- **Cost.** A connection that never pauses may get MOVED for that slot's reads for five to ten seconds, as for its writes.
- **Since then.** `MOVED` [stays for its connection](../refusals.md), with no limit in time.
- **Test.** `TestASlotStaysMovedUntilItIsThisNodesAgain` in `internal/server`.
