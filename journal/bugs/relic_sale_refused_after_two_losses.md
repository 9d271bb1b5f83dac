# With the buyer's and the seller's chains both lost, a sale that has paid a payee can end as refused

Scripts: `relic_sale_refused_after_two_losses`. **Open.**

- **Found by** the fix of [its sibling](relic_pending_sale_ended_without_seller.md), which leaves this case.
- **Promise.** A transfer happens on all sides or on none.
- **How it showed.** The sale was pending at the archive's end, and the seller got the sword only later. After both restores the buyer has the price back, and the smith keeps the royalty.
  The restore lists the sale, and says to take the royalty back in that case.
- **Cause.** The away half is delivered again by a courier, which knows nothing of the verdict that the payee has followed.
- **Fix.** Binding the home to the verdict was tried, and broke every such sale that could have been whole. The seller's restore should run the half before its chain opens, and list it if that fails.
  That needs a step that delivers another chain's parcel, and a way for the two runs to agree.
- **Test.** `test/known/relic_sale_refused_after_two_losses.py`, which is expected to fail.
