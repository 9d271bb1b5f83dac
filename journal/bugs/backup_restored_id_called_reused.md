# After two restores, the repeat of a transfer that was DONE got IDREUSED

Scripts: `backup_restored_id_called_reused`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A transfer waited for its away chain's restore, and was then delivered. Its home was lost too, and restored from before it. The unchanged repeat got `IDREUSED`, though the goods had arrived.
- **Cause.** The restore makes the home's receipt from the delivery's entry. Only the copy of the outcome had the digest of the steps, and a delivery behind the horizon leaves no copy.
- **Fix.** Such a delivery puts the digest in its entry, as the removal of a row that never exists. An entry that an earlier release has made still lacks it.
- **Test.** `TestARestoredHomeKnowsARepeatOfALateDelivery` in `internal/command`.
- **Cost.** About 20 bytes in the entry of a late delivery.
