# Whole transfers of an earlier cluster were listed as half undone

No script. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** A restore into another number of chains, a backup at once, a split and a loss. The list had transfers from before the first restore.
- **Cause.** That restore kept the traces (B9), whose chain numbers and serials mean nothing in the new cluster.
- **Fix.** It leaves the traces out. A cluster that `07516e4a` restored keeps them until `request-retention` has passed.
- **Test.** `TestNoTransferOfAnEarlierClusterIsListed` in `internal/tools/backup`.
- **Cost.** None.
