# The shop said "not enough coins" to a player who had enough

Scripts: `studio_full_takings_called_too_poor`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** A drop's takings could not hold another price of 4e18.
- **Cause.** `explain` went by the refused step alone, and `GIVE` has several reasons to refuse.
- **Fix.** A refusal for want of room, or for a deadline, keeps the server's own words.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`.
- **Cost.** None.
- **Left.** A receipt that was refused for a full wallet stays refused for that player, since it is the request's ID.
