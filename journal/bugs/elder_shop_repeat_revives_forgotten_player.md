# A repeated score or sale brought a forgotten player's lists back

Scripts: `elder_shop_repeat_revives_forgotten_player`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](callers_item1_shop_forget_leaves_player.md), which had caused it. No
  release had it.
- **How it showed.** The keys `:seasons` and `:offered` were there again after `Forget`.
- **Cause.** The write that lists a place had a new ID each time.
- **Fix.** Its ID comes from the order.
- **Test.** `TestAForgottenPlayerLeavesBoardsAndMarkets` in `examples/shop`.
- **Cost.** None.
