# After `restore --chain`, a repeat of a sale says DONE, but one payee is never paid, and is not listed

Scripts: `recover_sale_done_payee_unpaid`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** This is the README's known issue, second case. Promise 6 (docs/promises.md): "A transfer takes effect on all
  its sides once, or on none". docs/transfers.md: DONE means "all sides have their goods". docs/backup.md: a transfer with further
  payees "has a line for its away half and for each payee". Steps: buyer, seller and smith are in chains 0, 1 and 2. After a
  backup the smith's chain goes down, and a sale pays the seller, and waits for the smith. Chain 0 loses its disks, the smith's
  chain returns, and chain 0 is restored. Expected: the smith is paid, or has a line in the list, or the repeat does not say DONE.
  What comes: only the seller is listed, and the repeat says DONE. --ended: the smith is in the buyer's chain, and the sale has
  ended well before the loss. The known issue speaks only of sales that were under way, but the same comes. --control: the smith's
  chain stays up.
- **Cause.** By reading: Nothing in a surviving slot names a sale's other parts, so a payee in the lost chain is neither paid nor
  listed. See [the first account](backup_sale_ends_in_part.md).
- **Fix.** None has been tried yet.
- **Test.** `test/known/recover_sale_done_payee_unpaid.py`, which is expected to fail.
