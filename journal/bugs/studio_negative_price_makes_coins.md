# A price below 0 made coins in every recipe for a purchase

Scripts: `studio_negative_price_makes_coins`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** A player with nothing got a sword, a horse, a prize and 600 coins.
- **Cause.** `REQUIRE GE` and `DECRBY` take any number.
- **Fix.** The README, the manual and all three examples pay with `SPEND`. The shop leaves that step out for a free item.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`. `TestExamplesChargeTheVeryPriceOrNothing` in `test`.
- **Cost.** The examples need format 9.
