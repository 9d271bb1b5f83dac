# The shop kept a forgotten player on its leaderboard

Scripts: `callers_item1_shop_forget_leaves_player`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** After `Forget`, the top ten had the name, and `Export` did not show it. The market kept the name too.
- **Cause.** Erasing goes by the tag, and boards and markets have tags of their own.
- **Fix.** Before the shop writes a name under another tag, it lists that place under the player's. `Export` and `Forget` go
  through those lists.
- **Test.** `TestAForgottenPlayerLeavesBoardsAndMarkets` in `examples/shop`.
- **Cost.** One more write for each score and offer in the example.
- **Left.** Request IDs are never erased, and those of scores name the player. The example says so.
