# buy.ts charged another price than it was given

Scripts: `studio_typescript_charges_other_price`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** A price or balance above 2^53 was rounded, and an empty price bought for nothing.
- **Cause.** It made numbers of them.
- **Fix.** They stay text, and the server judges the price.
- **Test.** `TestExamplesChargeTheVeryPriceOrNothing` in `test`.
- **Cost.** None.
