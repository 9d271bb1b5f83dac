# After a head came back, go-redis applied writes twice or failed with MOVED

**Fixed,** by undoing its cause. It was never released.

- **Found by** a tester of [an attempt to keep a slot moved](callers_k13_pipeline_passes_moved.md).
- **How it showed.** With `ReadOnly`, after two planned restarts of another node, 300 pipelined INCRs made 312 coins with no error.
  Single calls failed with `MOVED`. The cluster was healthy.
- **Cause.** The node ended a connection at its third try of a slot that had come back. It counted reads of the socket, so one
  pipeline of 16 kB was three tries, and the library sent all of it again. And each pooled connection that had ever had the `MOVED`
  cost a call one of its three redirections.
- **Fix.** A `MOVED` ends again when the node heads the slot. Counting tries better would mend neither the pools, nor a connection
  that ends under a pipeline.
- **Test.** `TestAConnectionGoesOnWhenAMovedSlotsHeadComesBack` in `internal/server`.
- **Cost.** The older bug is open again. It takes a head that leaves and comes back within one pipeline.
