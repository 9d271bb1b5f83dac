# A restore to a cut between two others undid half a transfer again, and did not list it

Script: `backup_tag_third_run_undoes_silently`. **Fixed.**

- **Found by** independent testing of [the list of other runs](backup_tag_later_cut_redoes_half.md); `96b4ed3` has it too.
- **How it showed.** One run undid a gift, a second brought it back, and a third took the second back. It listed nothing, and 2000 coins were 1700.
- **Cause.** With `--to`, the run before the cut was not looked for.
- **Fix.** It is whenever there has been a run since the cut. Only the last one before the cut is listed.
- **Test.** `TestAPlayersListHasWhatOtherRunsUndidBeforeItsCut` in `internal/tools/backup`.
- **Cost.** The chain's changes are then read twice.
