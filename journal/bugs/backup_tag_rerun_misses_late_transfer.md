# A transfer between the list and the change of a killed `restore --tag` was never listed

Script: `backup_tag_rerun_misses_late_transfer`. **Fixed.**

- **Found by** reading the fix for [an interrupted run](backup_tag_rerun_hides_transfers.md), then shown on real processes.
- **How it showed.** The command was run again without the `--to` that it had printed. It took a newer cut and listed nothing, and 2000 coins were 2300.
- **Cause.** The newer cut came after the first run's entry.
- **Fix.** With no `--to`, a run also lists what the player's last restore in the archive undid, [by that run's cut](backup_tag_later_cut_redoes_half.md). A new backup does not have that entry.
- **Test.** `TestAPlayersListHasWhatOtherRunsUndidBeforeItsCut` in `internal/tools/backup`.
- **Cost.** With no `--to`, the chain's changes are read twice.
