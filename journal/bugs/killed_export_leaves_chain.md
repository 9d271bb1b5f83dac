# A killed export left a chain readable under `TMPDIR`

No script. **Fixed.**

- **Found by** an independent reading of the documents of `07516e4a`, which admitted it.
- **How it showed.** `picket export` rebuilds each chain in a table on disk. If it was killed, the table stayed. It was readable even
  if the backup was encrypted, and no erasure reached it.
- **Cause.** Only a deferred removal protected the files. The importer's temporary table had the same fault.
- **Fix.** `scratch.Temporary` encrypts each file with AES-CTR, under a random key that is only in memory. Two other ways were weighed,
  and not built. A sweep at the next export leaves the data until then, and there may be no next. Unlinked files would also free the
  space, but Pebble reopens its tables by name, so each would hold a descriptor for the whole run.
- **Test.** `TestATemporaryTablesFilesShowNoKeyOrValue` in `internal/tools/scratch`. Without the fix the files showed 900 rows of 900.
- **Cost.** One pass of AES over each read and write of those files, which was not timed. What a kill leaves still takes up room.
