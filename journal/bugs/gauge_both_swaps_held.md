# Two swaps that block each other are both refused if a node dies

Script: `gauge_both_swaps_held`. **Open.** It loses nothing. `07516e4a` has it too.

- **Found by** a tester of the core, on `a864a0e2`, in three runs of three.
- **How it showed.** Both ended in `HELD`, where docs/use/transfers.md says that the older is done.
- **Cause,** by reading. The younger gives way, but its refusal must commit in the older's home chain, which is failing over. The older gives up after half a second.
- **Not tried,** for lack of time to test a fix. That time could stand still while the older's own chain cannot commit.
- **Test.** `test/known/gauge_both_swaps_held.py`, which is expected to fail.
