# `--check` called an archive sound although its earlier cuts had lost a file

Scripts: `tools_check_skips_earlier_cuts`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the operator's tools.
- **How it showed.** After a chain had got a new snapshot, its first one could be deleted unnoticed. `--to` an earlier cut then failed.
- **Cause.** The check read the newest cut's files. A new snapshot, or a merged chain's end, takes all earlier files off that list.
- **Fix.** Those files are remembered, and a check with no `--to` reads them too. Its error says that the newest cut is sound.
- **Test.** `TestACheckReadsTheFilesOfEarlierCuts` in `internal/tools/backup`.
- **Cost.** A check of such an archive reads more. A restore does not.
