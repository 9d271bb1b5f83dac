# With the buyer's and the seller's chains both lost, a sale that has paid a payee can end as refused

Scripts: `relic_sale_refused_after_two_losses`. **Narrowed.**

- **Found by** the fix of [its sibling](relic_pending_sale_ended_without_seller.md), which leaves this case.
- **Promise.** A transfer happens on all sides or on none.
- **How it showed.** The sale was pending at the archive's end, and the seller got the sword only later. After both restores the buyer has the price back, and the smith keeps the royalty.
  The restore lists the sale, and says to take the royalty back in that case.
- **Cause.** The away half is delivered again by a courier, which knows nothing of the verdict that the payee has followed.
- **Fix.** The home's restore first tries the half on the seller's keys, as the archive has them. If they refuse it, it settles the sale as done, and lists the away half. Otherwise the half stays pending, as before.
  It does so only if it waits for the seller's restore, or that has begun, since disks that came back would make the line false.
- **Tried.** Binding the home to the verdict always broke every such sale that could have been whole. Having the seller's restore run the half needs a new step, and a way for two runs to agree.
- **Test.** `TestASaleStaysDoneThoughItsRestoredSellerLacksTheGoods` in `internal/tools/backup`, in both orders.
- **Cost.** The restore reads the seller's chain's files once more, if there is such a sale. A half that needs goods from another pending transfer is listed, though it might have run.
- **What is left.** With `--partial`, or if a client takes the goods between the opening and the delivery, the half can still be refused. Its line then says to take the payees' pay back.
  [`OUTCOME` now tells](cargo_listed_sale_has_no_outcome.md) whether that is needed. The script in `test/known` shows the case of `--partial`.
  To store the verdict in the parcel, and settle as done whatever the seller says, was rejected by reasoning. The goods went with the seller's lost writes, so the sale is no more whole, and `OUTCOME` would hide which sales need mending.
