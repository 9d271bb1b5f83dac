# A late restore of a lost chain cannot learn a transfer's outcome

Scripts: `backup_outcome_lost`. **Open.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** With `--partial`, a swap that was DONE left its buyer unpaid. If the other chain was down as well, it stayed pending for good and was not listed.
- **Cause.** The other chain keeps an outcome only until its floor and its horizon have passed it.
- **Fix.** A transfer about which the other chain could not be asked is now listed. The rest stays: once the outcome is forgotten, a swap that was DONE and one that was refused leave the same record, and to pay or refund could each make goods exist twice. Keeping every refusal for good would tell them apart, but grows without bound at a sold-out drop. No command settles such a transfer yet.
- **Test.** `TestALateRestoreEndsEveryTransfer` in `internal/backup` and the script in `test/known` show the lost outcome. The new line of the list has no test.
- **Cost.** None.
