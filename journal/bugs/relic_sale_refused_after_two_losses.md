# With the buyer's and the seller's chains both lost, a sale that has paid a payee can end as refused

Scripts: `relic_sale_refused_after_two_losses`. **Fixed.**

- **Found by** the fix of [its sibling](relic_pending_sale_ended_without_seller.md), which leaves this case.
- **Promise.** A transfer happens on all sides or on none.
- **How it showed.** The sale was pending at the archive's end, and the seller got the sword only later. After both restores the buyer has the price back, and the smith keeps the royalty.
  The restore lists the sale, and says to take the royalty back in that case.
- **Cause.** The away half is delivered again by a courier, which knows nothing of the verdict that the payee has followed.
- **First fix.** The home's restore first tries the half on the seller's keys, as the archive has them. If they refuse it, it settles the sale as done, and lists the away half. Otherwise the half stays pending, as before.
  It does so only if it waits for the seller's restore, or that has begun, since disks that came back would make the line false.
- **Tried.** Binding the home to the verdict always broke every such sale that could have been whole. Having the seller's restore run the half needs a new step, and a way for two runs to agree.
- **Test.** `TestASaleStaysDoneThoughItsRestoredSellerLacksTheGoods` in `internal/tools/backup`, in both orders.
- **Cost.** The restore reads the seller's chain's files once more, if there is such a sale. A half that needs goods from another pending transfer is listed, though it might have run.
- **What that left.** With `--partial`, or if a client took the goods between the opening and the delivery, the half could still be refused.
  To settle as done whatever the seller says was rejected, since nothing would then tell which sales need mending.
- **Fix.** [One command restores both chains](../lost-chains-together.md). It runs the half while both are sealed, lists it if it is refused, and settles the home as done either way.
  The script restored the chains in turn, which is now refused. The test has taken its place, with and without `--partial`, beside `TestAPendingSaleReachesASellerWhoseChainWasLostToo`.
