# A resumed import missed the keys written between its runs

Scripts: `movein_resumed_import_misses_keys`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** About 360 of 1,000 new keys were missing, and none was listed.
- **Cause.** The source's count of writes was part of the checkpoint only with `--replace`.
- **Fix.** It always is. Stale keys give exit code 3, and a write during the run fails it.
- **Test.** `TestAWriteBetweenTwoRunsHidesNoKey`, `TestAPlainImportFailsIfTheSourceIsWrittenTo` in `internal/tools/importer`.
- **Cost.** A run starts over after a write or a save, and always from another Picket. Writers to other databases need `--other-writers`.
