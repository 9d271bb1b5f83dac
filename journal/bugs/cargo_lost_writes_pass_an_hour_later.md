# A refused source passed once it had dropped its backlog

Scripts: `cargo_lost_writes_pass_an_hour_later`. **Fixed.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** A master lost writes in a failover, and was promoted again. The import refused it. After `repl-backlog-ttl` the same command deleted 100 wallets.
- **Cause.** Redis forgets its parent stream with its backlog, and any new stream with no parent passed. A refusal was saved only for evictions.
- **Fix.** A new stream passes only if the process has taken no bytes as a replica since the last look, with no reset between (`stayedMasterSince`). Before Redis 7 the calls of `REPLICAOF` stand in, and a cluster's node has no proof. Every failure of the lineage is saved. The ID for `--same-source` now covers the stream, or an old one would have fitted again.
- **Test.** `TestAMasterThatHasForgottenItsParentDeletesNothing` and `TestARefusalLastsUntilTheUserVouches` in `internal/tools/importer`.
- **Cost.** After a run with a wrong address, the right Redis needs `--same-source` if its keys have changed. A master's first replica may cause one more comparison of all keys.
