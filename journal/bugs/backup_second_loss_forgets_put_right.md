# A second lost chain did not list the transfers that the first had had put right

Scripts: `backup_second_loss_forgets_put_right`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A transfer's away chain was restored from before it, and the operator paid the listed half again. Then its home was restored from the same backup. Nothing was listed, the coins existed twice, and a repeat paid once more.
- **Cause.** With both halves undone, neither chain's entries had the transfer. Only the operator's TXN was left of it.
- **Fix.** A restore leaves its list in the chain's feed. A later one reads that, lists each transfer of which it undoes the other half, and keeps its ID spent. A restore by an earlier release has left no list.
- **Test.** `TestASecondLostChainListsWhatTheFirstHasListed` in `internal/tools/backup`.
- **Cost.** About 200 bytes in the restored chain's feed for each transfer that is listed.
