# The restore of a second lost chain listed no transfers with the first

Scripts: `backup_second_loss_hides_transfers`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** It said that none crossed, and a repeat of one paid again.
- **Cause.** A chain that no longer continued the archive was taken to have only what the archive had, though it had served since its restore.
- **Fix.** That chain's feed is read from its restore on. If the feed does not reach back to a restore from this same archive, the list is incomplete, which takes `--partial`.
- **Test.** `TestASecondLostChainListsItsTransfers` in `internal/tools/backup`.
- **Cost.** A new request, `oldest`. With earlier nodes such a restore takes `--partial`.
