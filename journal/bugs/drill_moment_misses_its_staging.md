# On starved cores, the drill `moment` could miss its own staging

Scripts: the drill `moment --chains 128 --min-replicas 2`. **Fixed,** in the drill.

- **Found by** CI, on `e22092cd`, while the hypervisor took 3.1 of the drill's 8 cores.
- **How it showed.** The drill waited two minutes for new views, and gave up. Every promise held in its record.
- **Cause.** `beginHalfTold` blocked all that the managers send until they had issued the views. A node hangs up after 2 s without a word, which is 1.25 to 2 s
  after the block, and cannot connect again through it. Here the leader had issued 6 views when the nodes began to hang up, so it never got the other reports.
  The nodes were right to hang up. The drill was wrong to rest its staging on that time, which it never claimed.
- **Fix.** While the drill stages, the lanes are `Unnoticed`: a read that times out does not return. Just before the majority goes they become plain cuts, and a node that is overdue hangs up at once.
  So a quick staging is as it was. `withOutsiderTold` had the same race, and so had `picket-lab scale`, which had been loosened for it.
- **Not chosen.** Keeping only the maps from the nodes needs a hook in the product, and the nodes would notice the loss of their leader later than they did.
- **Test.** With a sleep of 3 s put into the staging, the old drill gave up as it had in CI, and the new one passed: one run each, with seed 1. `TestAnUnnoticedCutTimesNoReadOutUntilItIsNoticed` covers the lane.
- **Cost.** None to the product.
