# The leaderboard's recipe scored only one player of each match

Scripts: `studio_board_recipe_drops_points`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** The second player got `IDREUSED applied`.
- **Cause.** All players share the board's tag, and the ID named only the match.
- **Fix.** It names the player too.
- **Test.** `TestTheManualsRecipesMakeAndLoseNothing` in `examples/shop`, which sends the manual's own lines.
- **Cost.** None.
