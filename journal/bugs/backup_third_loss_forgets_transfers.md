# A chain that was lost twice listed no transfers with one that was lost in between

Script: `backup_third_loss_forgets_transfers`. **Fixed.**

- **Found by** trying seven losses of four chains with one backup.
- **How it showed.** Chains 0, 1, 2, 3 and then 0 again were restored. The last restore listed none of its six transfers, though it undid whatever had put them right, and repeats of three moved coins again.
- **Cause.** A restore left a transfer in its feed only if it was the first to list it, so that one record went with the first chain's second loss. A line about a home half also lacked the row that spends its ID.
- **Fix.** A restore leaves the lines that it takes from another's list too, unless it keeps its own half, and each has that row. A list that an earlier release has left lacks it for a home half.
- **Test.** `TestTwoChainsThatAreLostByTurnsKeepListingATransfer` in `internal/tools/backup`.
- **Cost.** About 200 more bytes in the restored chain's feed for each such transfer.
