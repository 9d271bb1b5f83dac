# An archive printed cuts whose files were gone

Scripts: `cargo_moved_archive_cuts_lack_files`. **Fixed.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** While a chain was down, the archive's folder was replaced by a copy that was 6 s old. No later cut could be restored.
- **Cause.** Changes that are stored between cuts are named only in memory. The check of the folder read only the manifest and the last cut, which the copy had.
- **Fix.** Each file of a cut is looked for just before the cut is stored. If one is gone, the archive goes back to its last cut, and reads the feeds again.
- **Test.** `TestAnArchiveReadsAgainWhatItsFolderHasLostSinceTheLastCut` in `internal/tools/backup`.
- **Cost.** One more request for each file. A folder that is replaced between that look and the cut's write is still missed, and a restart does not look at earlier cuts' files.
