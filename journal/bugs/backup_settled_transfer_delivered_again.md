# A settled transfer was delivered again

Scripts: `backup_settled_transfer_delivered_again`, `lead_settled_transfer_stuck`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** A refund committed late, the other chain was lost and restored, and it then ran the transfer afresh: 1,000 coins became 1,500. Or the other chain had forgotten it, and it counted as pending for good.
- **Cause.** The courier tried until a settlement of its own succeeded, and never looked at the outbox again.
- **Fix.** Before each try it looks for the parcel in the committed state, under its lease. A delivery that has already left cannot be called back: to do harm, it would have to be held up, as by a pause of its sender, from before the settlement until after the restore, and arrive before any newer delivery has raised the floor.
- **Test.** `TestASettledTransferIsNotSentAgain` in `internal/node/courier`.
- **Cost.** One more lookup for each delivery.
