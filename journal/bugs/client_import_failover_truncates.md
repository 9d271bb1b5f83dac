# A failover of Redis cut a large collection short for good

Script: `client_import_failover_truncates`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** Redis failed over at the same address. A set came out with 162,000 of 200,000 members, and the next run left it as "in Picket already".
- **Cause.** The connection was made anew in silence, and the old cursor meant something else to the new process. Its run ID was checked only at the very end.
- **Fix.** Every page of every scan is asked for together with the run ID, and a key is read whole before any of it is written.
- **Test.** `TestAFailoverOfRedisLeavesNoKeyCutShort` in `internal/tools/importer`.
- **Cost.** One `INFO server` for each page, and memory for the largest key.
