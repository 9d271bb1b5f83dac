# Rentals are refused after split clocks have been set right

**Fixed.**

- **Found by** a tester of [the fix for a dropped guess](clocks_guess_dropped_for_a_jump.md), on real processes.
- **How it showed.** Two clocks of five were two days ahead, and a right node was down. One of the two restarted. Half a minute later all clocks were set right, and writes with a lifetime were refused for 36 s more. Nothing was lost.
- **Cause.** The restarted member had taken the wrong side. It takes the correction for a jump back, doubts that for as long as its guess had lasted, and tells its mates.
- **Tried.** Giving a guess up whenever three clocks outvote it lost data. A mate could instead say that three clocks have long borne the new time out. That was not built, since it too can lose a rental.
  Let the two clocks that are ahead be the right ones. They and the others were two days behind when the mates started, were set right, and are now set back again. Every member sees just what it sees in the script.
  There the restarted member has guessed right, and only its doubt keeps deadlines from being set two days too soon. So the refusal stays.
- **Fix.** With [one clock for each node](../time-of-day.md), a member that starts takes the time that its peers trust, and never guesses. In the mirrored case above the mates' time is wrong from their start, which is an assumption.
- **Test.** The story "a member that restarts amid two clocks against two takes its mates' time" in `internal/protocol/chain/testdata/expiry`.
