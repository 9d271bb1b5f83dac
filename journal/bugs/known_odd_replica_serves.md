# A replica that a scrub had found to differ went on serving

No script: it takes bad memory or a bug. **Partly fixed.** The rest has no fix, and [the manual](../../docs/run/backup.md#verify) says what to do.

- **Found by** the project's own documents.
- **How it showed.** In a test that changes a value behind every checksum, the scrub only raised an alert, and a restart of the node that had found it ended that.
- **Cause.** All was left to an operator, and the finding was kept in memory.
- **Fix.** A member that differs from a majority writes its copy to `aside/`, takes the whole chain for one hole, and fetches it from the others (D7). It stays in its view, and reads go to the others meanwhile.
  The alert stands until that file is moved away. If there is no majority, or no room for the file, the finding is kept in `differences.json`.
  **What cannot be mended.** Until its chain's turn, such a replica's checksums pass, so nothing on it differs from a replica that was really sent that value. Only comparing every read with a majority would tell. With no majority, nothing says which side is right.
- **Test.** `TestADisownedCopyIsSetAsideAndNeverServed` in `internal/store`, `TestAScrubHasTheOddOneOutFetchItsChainAnew` in `internal/tools/backup`, and `TestADifferenceOutlastsARestart` in `internal/node`.
- **Cost.** If the odd one is the head, its chain refuses writes to the keys that it has yet to fetch.
