# A raised min-replicas was not in force while a chain could not reach its replicas

Script: `core_min_replicas_held_down`. **Fixed.**

- **Found by** independent testing of the fixes, at `c215f64`.
- **How it showed.** With one node down, the sizes were raised from 2 and 1 to 5 and 3. After more deaths, writes were acknowledged on two disks.
- **Cause.** The first fix of [sim_min_replicas_above_replicas](sim_min_replicas_above_replicas.md) held `min-replicas` down to the old `replicas`.
- **Fix.** It takes `replicas` up with it instead. The chain has that many members.
- **Test.** `TestMinReplicasTakesReplicasUpWithIt` in `internal/protocol/plan`.
- **Cost.** None.
