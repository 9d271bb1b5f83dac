# "No write for 3 s" beside ten writes a second

Scripts: `movein_safe_while_being_written`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** A rate limiter and a lock were not counted.
- **Cause.** Writes were inferred from how keys differed.
- **Fix.** The source's own count of write commands must stand still.
- **Test.** `TestAWriteThatLeavesNoTraceEndsTheQuiet` in `internal/tools/importer`.
- **Cost.** That count covers every database, so writers to another need `--other-writers`.
