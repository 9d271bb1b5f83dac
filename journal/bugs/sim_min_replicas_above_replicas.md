# A chain that was whole took no writes, since its min-replicas had passed its replicas

No script. **Fixed.**

- **Found by** the simulator, at seed 40916.
- **How it showed.** Both sizes were raised, from 2 and 1 to 4 and 3, while the chain had three members. It lost one, was whole with two, and took no writes in a manager outage.
- **Cause.** Each size rose by itself once the chain had that many members, so a view had `replicas` 2 and `min-replicas` 3.
- **Fix.** A view's `replicas` rises at least as far as its `min-replicas`.
- **Test.** `TestMinReplicasTakesReplicasUpWithIt` in `internal/protocol/plan`.
- **Cost.** None.
