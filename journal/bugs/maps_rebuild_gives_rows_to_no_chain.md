# A rebuild gave slots whose rows were on every node to a new, empty chain

Scripts: `maps_rebuild_gives_rows_to_no_chain`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** One line of managers had merged two chains, and another had split the first. A rebuild from both made half of all slots a lost chain.
- **Cause.** A chain that wins two runs of slots keeps only the first. The check of heirs still took it for the winner of the second.
- **Fix.** The second run has no winner, so the rebuild refuses, and changes nothing.
- **Test.** `TestM5NoRowsGoToAChainThatTheRebuildMakesUp` in `internal/protocol/plan`.
- **Cost.** Such a cluster needs the managers' folders, or a restore.
