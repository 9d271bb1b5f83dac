# A traded sword stayed in its seller's hand

Scripts: `studio_one_sword_in_every_hand`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** Ten players equipped one sword and traded it on, and all had it in hand.
- **Cause.** The trade did not look at the loadout.
- **Fix.** It requires that the seller's hand has something else, in the shop and in the guide.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`.
- **Cost.** A seller who has two must put the one away first.
