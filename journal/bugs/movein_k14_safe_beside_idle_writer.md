# `safe` beside an idle writer

Scripts: `movein_k14_safe_beside_idle_writer`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** A server that kept its rights made a sale in Redis after the import had exited with 0.
- **Cause.** Up to the exit, a writer that will write again and one that will not have sent the same bytes. It need not even be connected.
- **Wrong guess.** It was listed as having no fix, since `CLIENT LIST` with `ACL DRYRUN` misses a writer that connects later. But the import need not know the writers, only that Redis refuses them.
- **Fix.** `safe` needs [a fence](../import-runs.md#the-fence) on every master.
- **Test.** `TestOnlyAFenceOnEveryMasterIsSafe` and `TestEveryWriteBeforeTheFenceIsInPicketOnceItIsSafe` in `internal/tools/importer`.
