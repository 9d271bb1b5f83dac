# A damaged, diverged copy of a gone chain never writes the aside file for which status says to wait

Scripts: `dusk_damaged_rival_never_sets_aside`. **Open.**

- **Found by** a new tester of the fixes to clocks and to a chain's end.
- **How it showed.** The true disk returns with one bad bit in an early log entry. The heir halts, rightly. Status says to move
  the folder "once they have" written aside, and that the node "is asking the other nodes" for the damaged data. After 30 s there
  is no file. The sound acknowledged writes are only in the raw log. Moving the folder anyway ends the halt.
- **Cause.** By reading: `Mending.Next` gives Wait for a diverged copy of a gone chain, which has no member to ask. Only a running
  replica calls `keepStrandedKeys`. `ending.checkHalted` excuses this case (`!damaged`).
- **Fix.** None has been tried yet.
- **Test.** `test/known/dusk_damaged_rival_never_sets_aside.py`, which is expected to fail.
