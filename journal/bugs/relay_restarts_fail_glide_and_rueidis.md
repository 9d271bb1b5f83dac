# Planned restarts failed calls of valkey-glide and rueidis

**Fixed,** by undoing its cause. It was never released.

- **Found by** a tester of [an attempt to keep a slot moved](callers_k13_pipeline_passes_moved.md).
- **How it showed.** In five restarts of one node, glide failed 6 and 7 of 12,000 INCRs with `MOVED`. Each rueidis client failed 1 to 9 with EOF.
- **Cause.** By reading: glide spent its tries on a `MOVED` that named the same node, and rueidis's shared connection was ended under other calls.
- **Fix, test and cost.** As [for go-redis](relay_head_returns_breaks_go_redis.md).
