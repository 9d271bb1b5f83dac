# A split that was asked for again after a rebuild mixed two chains' logs

Scripts: `maps_repeated_split_mixes_two_chains`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A rebuild from one old node missed a split, which was asked for again. A node of the forgotten chain returned and joined the new one. It gave the forgotten values for 20 of 50 keys, and status called all whole.
- **Cause.** Both chains had one ID, and both counted their views from 1, so the shorter log passed for a prefix of the longer.
- **Fix.** That of [the reused ID](atlas_reused_id_dispossesses_sound_chain.md). It applies after every rebuild, since an old node may not even know of the nodes that are missing.
- **Test.** `TestM5ASplitAfterARebuildTakesNoIDThatAMissedChainMayHave` in `internal/protocol/plan`.
- **Cost.** As there.
- **What is left.** As there.
