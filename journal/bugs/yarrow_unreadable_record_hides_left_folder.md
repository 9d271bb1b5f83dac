# A manager's folder passed for its own after an error in reading or stamping it

Scripts: `yarrow_unreadable_record_hides_left_folder`, `yarrow_unstamped_copy_passes_for_own`. **Fixed.** Each forked a chain.

- **Found by** the tester of [the fix for a damaged record](sable_damaged_record_passes_for_own.md), which had caused the first and missed the second.
- **How it showed.** A manager ran once on a folder that it had left, while its `origin.json` could not be read. With the file's mode mended, it passed for its own. So did a copy on a host that hides its boot ID.
- **Cause.** The doubt was kept in memory only, while the run's number, which had been the evidence, was stored. And a folder that could not be stamped still had the zero value, which means its own files.
- **Fix,** the tester's. The doubt is stored, and the manager always says what its files are.
- **Test.** `TestM11AFolderWithADamagedRecordCountsAsACopy` and `TestM11AFolderThatCannotBeStampedCountsAsACopy`, seen to fail without the fix. The scripts hold, with and without `--control`.
- **Cost.** A manager that cannot stamp its folder counts as replaced at every start, until it has been vouched for.
