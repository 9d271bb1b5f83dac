# A late restore of a lost chain could not learn a transfer's outcome, and then guessed it

Scripts: `backup_outcome_lost`, `backup_outcome_guessed`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup. The guess was found by reading the code of the first fix, and then shown on `4ee9624`.
- **How it showed.** With `--partial`, a swap that was DONE left its buyer unpaid. If the other chain was down as well, it stayed pending for good.
  After the first fix, a swap that had been refused, or never delivered, was paid out as DONE, and its gems existed twice. That took a second loss of writes:
  the other chain had started from older disks, or the home had been restored from an older backup before.
- **Cause.** The other chain kept an outcome only until its floor and its horizon had passed it. The first fix kept the runs of refused serials, and took every other serial below the floor for done.
  But serials have gaps, so a transfer that the inbox had never had, or had lost, looked like one that was done.
- **Fix.** Nothing is inferred from an absence. Each transfer gets a label: a count with no gaps for its pair of chains, and its head's view, which differs after any loss of writes.
  As an inbox forgets outcomes, it notes the runs of labels that were done, and those that were refused (T7). A sold-out drop is one run. The restore asks for that, and if the other chain is down, the courier gets it later.
  A transfer that is in no run is listed, or stays pending. So is one from before format 8, or from over a year ago.
- **Test.** `TestAnOutcomeOutlastsTheFloorAndTheHorizon` and `TestNoOutcomeIsGuessed` in `internal/command`, and `TestALateRestoreEndsEveryTransfer` in `internal/tools/backup`, which used to expect the loss.
- **Cost.** Format 8. A transfer writes three more small rows and deletes two of them. A run takes about 20 bytes for a year, and a new one begins with each change of the outcome, or of the home's view.
  The labels are in rows of their own, so the commands of earlier releases still read outboxes and inboxes.
