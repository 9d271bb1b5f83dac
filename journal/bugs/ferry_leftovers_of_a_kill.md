# A killed export could pass for a whole one, and a killed archive's last round stayed for good

Scripts: none. **Fixed.**

- **Found by** a new tester of `93cff49b` and `39d00fb7`, as leads.
- **How it showed.** An export that was cut at the end of its first line loaded with exit code 0. Files named `recent/*.tmp` outlasted every pruning.
- **Cause.** The first line got its mark only with the second, and until then looked like an export of one line. Pruning knows only finished rounds.
- **Fix.** The first line is held back until its mark is known. An archive in a folder deletes unfinished rounds as it starts.
- **Test.** `TestAnUnfinishedExportNeverLooksWhole` in `internal/tools/jsonline`, and `TestAnArchiveDeletesWhatAKilledBackupHasLeft` in `internal/tools/backup`.
- **Cost.** None. A file that is cut within the three bytes of that mark, as by a full disk, still cannot be told from one written by hand.
