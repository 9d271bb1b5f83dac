# An interrupted `restore --tag` took effect, and no run listed its transfers

Script: `backup_tag_rerun_hides_transfers`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** After Ctrl-C the head finished a large player, and the archive stored a cut. The same command restored that cut, and listed nothing.
- **Cause.** The list came only after success, and the error did not name the cut.
- **Fix.** The list comes before the change, with the `--to` for another run, which the error gives too. A transfer that crosses between that list and the change is [listed by the next run](backup_tag_rerun_misses_late_transfer.md).
- **Test.** `TestAPlayersListTellsOfEarlierRestores` in `internal/tools/backup`.
- **Cost.** The list is printed a second time if it has changed.
