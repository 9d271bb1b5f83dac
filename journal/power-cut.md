# A power cut is not one instant

**Decision.** A chain that restarts from its logs takes back the members that it removed in its last seconds, and waits three leases for them if it would otherwise have three or fewer (C3).
A node that is loading its keys and heads over twice its share passes the excess on at once (C6).

**The problem.** After a power cut of 135 machines a node headed from 0 to 14 chains, where three is even, and the busiest heads took over a minute to recover.

**The first guess was wrong.** We took it that nodes which started late were removed. But C3 waits for every member, however late. It is the nodes that *stop* early that are removed:
the managers still run, and see one death after another. The last machine to go is left at the head of all of its chains, and may be alone in them. The others come back as learners,
which join only once their keys are loaded. We have no logs of that run's last seconds, so for it this is reasoned. But freezing 15 real nodes a quarter of a second apart gives the same figures.

| 45 chains on 15 nodes, one run each | Chains that restarted short | Most heads on a node | Every chain writes after |
|---|--:|--:|--:|
| `89e0f57` | 13 | 12 | 2.7 s |
| With the absent members as followers | 0 | 14 | 2.8 s |

Followers alone leave the heads as they were, since the best log must lead. Those nodes had too few keys to be seen loading. On the planner's idealized nodes, which stay loading (`testdata/recovery`):

| 60 chains on 20 nodes, 2 s after the restart | Whole chains | Most heads on a node |
|---|--:|--:|
| `89e0f57` | 5 | 14 |
| Now | 60 | 8 |

| Other options (reasoned) | Verdict |
|---|---|
| Stop removing members when many die | A zone's loss looks the same, and must be mended at once |
| Choose the head freely among equal logs | The last to go has the markers of the last views, so its log has no equal |
| Even out all heads at once | A head loads its own chains first. Passing one on gives it to a node that has not, so only a gross excess is worth it |
