# A whole restore carried a restored chain's epoch into the new cluster

No script. **Fixed.**

- **Found by** a new tester of the fixes, as a lead from the code.
- **How it showed.** Only in a unit test. The new cluster's epochs begin again, so its splits would look older than that restore, and S6 would trust old disks' rows.
- **Cause.** The row of `af9e3e17` is in every later backup, and a restore into the same layout copies all rows.
- **Fix.** The step that opens a chain after a whole restore deletes the row. A head of `07516e4a` does not, so restore such a backup into nodes of this release.
- **Test.** `TestOnlyAWholeRestoreForgetsTheEpochOfAnEarlierOne` in `internal/tools/backup`.
- **Cost.** None.
