# What has no fix

Each proof gives two histories that look the same to the cluster, and need opposite answers. They are reasoned. A bug that has no such proof is called a bug in the README.

| Case | Proof |
|---|---|
| [Exact clones run beside their originals](bugs/known_twins_fork.md) | The originals see an outage of the managers, and must serve. The clones see a power cut, and must restart. Only asking a person at every cold start would part them |
| [Every member returns on an old snapshot](bugs/known_returning_disk_cut.md) | Their disks are those of a power cut just before the write. A chain that restarts there restarts here |
| A chain loses every disk: the writes since its archive | With and without the last write, all that survives is the same. A payee may have spent the goods, so a person settles the list |
| [Damage takes the same rows, and their lists, on every member](bugs/known_holes_overlap.md) | A key that was rewritten in the lost bytes, and one that was not, leave the same disks. So no older copy can be shown to be current, and the read is refused |
| [A start with all clocks ahead by under 15 minutes](bugs/clocks_wrong_together.md) | It looks like an outage of that length, after which those keys must go |
| [A library spreads a pipeline over connections](bugs/apps_safe_pipelines_reordered.md) | A node sees one command on one connection, just as from a caller who sent only that. Nothing says what came before |
| [A library with no name loses its `WATCH`](libraries.md#watch) | Its `EXEC` on a new connection is the very bytes of a transaction that wants no guard |
| [A repeat by a user who has lost the right](bugs/tenants_item4_paid_order_gets_noperm.md) | A retry and a probe by the barred user are the same bytes. The first reply would give data to both |
| [A repeat whose receipt is from `07516e4a`, and whose script is forgotten](bugs/studio_paid_pull_repeat_gets_noscript.md) | The receipt's digest needs the source, so the same script and another look alike. Sending the source gets the first reply |
