# A bad bit in the log of a chain that had gone was never mended

Scripts: `handover_gone_chain_damage_never_mended`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** Status never cleared, a drain did not return, and `picket purge` failed.
- **Cause.** Only a replica could drop the copy, none runs on a log that lacks an entry, and every verdict of D4 needs a member. A chain that has gone has none.
- **Fix.** `lineage.Mending` has a verdict for such a chain: it drops the copy, and sets aside what may lie in a gap. A copy that has diverged still waits, and halts the chains that have its slots (C9).
- **Test.** `TestEndings` in `internal/lab/sim`, with the mutants "C9 drop a damaged copy of a chain that has gone" and "C9 keep a damaged copy that has diverged".
- **Cost.** None.
