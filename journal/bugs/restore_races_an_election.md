# A lost chain was "not lost" to a restore that began at an election

**Fixed.** It lost nothing.

- **Found by** CI, in `TestALostMergeIsNotCalledOffIfTheArchiveHasItsEnd`. The code was as in `e1856781`.
- **How it showed.** Status called a chain lost. `picket restore --chain` then tried for 30 s, and said that it was not.
- **Cause.** A manager that does not lead yet shows what the nodes have reported, and forgets that as it takes the lead (M2). The restore went by the one status that it had got in between.
- **Fix.** It waits up to 5 s for a leader that has heard the chains' nodes, and looks at the newest status again before it refuses.
- **Test.** `TestALostChainIsRestoredJustAfterAnElection` in `internal/tools/backup`.
