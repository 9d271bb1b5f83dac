# The release's folder was refused once a key had changed

Scripts: `carry_released_dir_is_refused`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** `07516e4a` followed and was stopped, and a wallet changed. The new program called the source another Redis.
- **Cause.** That release's `source.json` has no lineage.
- **Fix.** What it has is used: the run ID, or in a cluster the nodes and each master's replication ID. A source that has ever evicted is still proved by its keys.
- **Test.** `TestAFolderWithNoLineageKnowsItsProcess` in `internal/tools/importer`.
- **Cost.** None.
