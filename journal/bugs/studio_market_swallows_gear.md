# The example market took gear that it could neither sell nor give back

Scripts: `studio_market_swallows_gear`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** With a binary state, a name that was cut within a character, or a state of nearly 32 KiB, the offer stayed
  listed and could not be taken.
- **Cause.** The terms were JSON, which replaces bytes that are not UTF-8. They repeated the state, so the transfer that takes an
  offer was over the limit.
- **Fix.** The terms are the price and the seller's bytes. The state stands once, and at most 32 KiB of it leave room for the
  longest names.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`.
- **Cost.** Offers that the earlier example stored cannot be read by this one.
