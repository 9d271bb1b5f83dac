# A season's board of 150,000 players cannot be frozen with RENAME or COPY

Scripts: `studio_board_too_large_to_rename`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** Promise (docs/commands.md, Limits): those take "about 200,000 small members". No lower figure is given for
  sorted sets. Steps: the players p:0 to p:149999 get scores on {season:9}:top, which is then renamed to {season:9}:final.
  Expected: OK, or a limit for sorted sets in that row of the page. Comes: ERR request would write more than 8 MiB. In the control
  it is a plain set.
- **Cause.** By reading: internal/command/rename.go writes the set's ranking again too, within the 8 MiB.
- **Fix.** None has been tried yet.
- **Test.** `test/known/studio_board_too_large_to_rename.py`, which is expected to fail.
