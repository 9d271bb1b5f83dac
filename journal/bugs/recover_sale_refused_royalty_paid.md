# After `restore --chain`, a sale is REFUSED although its royalty stays paid

Scripts: `recover_sale_refused_royalty_paid`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** This is the README's known issue, first case. Promise 6 (docs/promises.md): "A transfer takes effect on all
  its sides once, or on none". docs/transfers.md: after REFUSED "all sides have what they had before". docs/backup.md: transfers
  up to the restored time "are finished, once". Steps: buyer and seller are in chain 0, the smith in chain 1, a friend in chain 2.
  The friend's chain is down, so the seller's gift of his only sword to her is pending, and the sale's away half waits for it. The
  archive stores that and dies. The seller gets a second sword, the friend's chain returns, and the sale is DONE. Chain 0 loses
  its disks, and is restored. Expected: the sale is whole or absent. What comes: OUTCOME says REFUSED, the buyer has no sword, and
  has still paid the smith 10 coins. --control: the sale has no royalty.
- **Cause.** By reading: A restore infers a sale's parts from serials in the logs, and runs one again whose verdict is lost. See
  [the first account](backup_sale_ends_in_part.md).
- **Fix.** None has been tried yet.
- **Test.** `test/known/recover_sale_refused_royalty_paid.py`, which is expected to fail.
