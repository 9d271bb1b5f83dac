# A node tried only once to record where its folder is in use

No script. **Fixed.**

- **Found by** a look for the mistake behind [a manager's lost doubt](hasp_full_disk_hides_copy_over_folder.md).
- **How it showed.** In a unit test alone. If the disk refused a folder's first record, as at an upgrade on a full disk, a copy made later in that run passed for the original (I9, C5).
  A restored folder that had rejoined could likewise count as restored again at the next start.
- **Cause.** `keepHome` logged the failure and went on.
- **Fix.** `settleHome` tries each second until the record is stored.
- **Test.** `TestAFoldersHomeIsStoredOnceTheDiskTakesIt` in `internal/node`.
- **Cost.** None.
