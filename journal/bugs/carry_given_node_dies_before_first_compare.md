# A plain import failed if its one given node died

Scripts: `carry_given_node_dies_before_first_compare`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** At the first key that Picket had already, it dialled the dead node for a minute, and exited with 1.
- **Cause.** The reader learnt of the other nodes only at its first read. Reads that waited together also dialled one after another.
- **Fix.** It learns of them at the start. Waiting reads share one try, and their patience begins at the first failure.
- **Test.** `TestTheGivenNodeMayGoBeforeTheFirstComparison` in `internal/tools/importer`.
- **Cost.** Two short connections at the start.
