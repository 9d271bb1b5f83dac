# One value with no good copy made a split start over without end

Scripts: `handover_lost_value_loops_move`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on hand-overs.
- **How it showed.** The same rows were copied several times a second, which pushed every chain's changes out of the nodes' feeds. Status said that no fix was needed, and the split could not be taken back.
- **Cause.** Any damage failed the source's answer, and every failure began the copy afresh.
- **Fix.** The copy stays at the row and keeps taking the changes. It goes on once the value is mended, overwritten or deleted. Status says so, and the move [can be called off](../judging-moves.md).
- **Test.** The simulator's story of moves with setbacks, with the mutant `S2 a copy waits at a row that cannot be read`.
- **Cost.** While it waits, each write to the moving slots is stored by both chains.
- **What is left.** A move does not carry a lost value along, as a repair's copy does. That would need a new kind of row in the target's log.
