# A late restore of a lost chain could not learn a transfer's outcome

Scripts: `backup_outcome_lost`. **Partly fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** With `--partial`, a swap that was DONE left its buyer unpaid. If the other chain was down as well, it stayed pending for good.
- **Cause.** The other chain kept an outcome only until its floor and its horizon had passed it.
- **Fix.** As an inbox forgets outcomes, it notes the runs of serials that it refused, so the rest are known to be done (T7). A sold-out drop is one run. The restore asks for that, and if the other chain is down, the courier gets it later.
  Nothing is guessed of what an earlier release has forgotten, of what the other chain may have lost itself, or of a new transfer that a wrong clock has put below the floor. Those are listed, or stay pending, as before. So is one from over a year ago.
  The inference trusts that neither chain has given up writes in another way. It can be wrong if the other chain was started from an older copy since, or if the backup is of a past that its home has already lost once.
- **Test.** `TestAnOutcomeOutlastsTheFloorAndTheHorizon` and `TestNoOutcomeIsGuessed` in `internal/command`, and `TestALateRestoreEndsEveryTransfer` in `internal/backup`, which used to expect the loss.
- **Cost.** A row of 16 bytes for each run of refusals, for a year, and 16 bytes more in an entry that raises a floor. No format level: an earlier head drops the start of the record, which then begins anew.
