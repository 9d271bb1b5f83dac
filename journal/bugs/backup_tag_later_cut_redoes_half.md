# `restore --tag` to a later cut brought back half a transfer, and did not list it

Script: `backup_tag_later_cut_redoes_half`. **Fixed.**

- **Found by** a tester's lead, then shown on real processes.
- **How it showed.** A player was restored to before a gift, and the giver was refunded. A restore to a cut after the gift listed nothing, and 2000 coins were 2300.
- **Cause.** The list had only the transfers since the cut. Nothing recorded how far back an earlier run had gone.
- **Fix.** A run's request ID ends with a hash of its tag, and the time of its cut. A later run finds that in the chain, and lists again what that run undid before its own cut.
  If that cut is not in this backup, or the run was of an earlier release, it says so, and how to get that run's list.
- **Test.** `TestAPlayersListHasWhatOtherRunsUndidBeforeItsCut` and `TestATransferThatIsPendingAtALaterCutHasItsHalfThere` in `internal/tools/backup`.
- **Cost.** The chain's files are read once more for each such run. The request ID has no random bits, and differs by its time alone from another of the same tag and cut.
