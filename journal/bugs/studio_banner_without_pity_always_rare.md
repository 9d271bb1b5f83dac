# A banner with no pity always gave the rare prize

Scripts: `studio_banner_without_pity_always_rare`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** 100 pulls at 1% gave 100 dragons.
- **Cause.** The count of misses was compared with a `Pity` of 0.
- **Fix.** 0 means that there is none.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`.
- **Cost.** None.
