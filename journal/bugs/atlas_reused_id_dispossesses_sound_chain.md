# A reused chain ID made a rebuild retire a sound chain

Scripts: `atlas_reused_id_dispossesses_sound_chain`. **Fixed,** from format 11.

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A rebuild missed a split, and a later split got the same ID. When the missing nodes returned, the next rebuild gave that ID every slot between the two ranges, and their chain dropped its rows.
- **Cause.** The next ID was the one after the last that the rebuild had found, and the claims of both chains were joined into one range.
- **Fix.** The first split after a rebuild passes over 64 IDs, or a multiple after further rebuilds. A missed chain that returns raises the alarm, and the next rebuild gives it its slots.
  Where `07516e4a` has already reused an ID, records with different first slots count as different chains. The rebuild asks for consent, and names the folders to copy.
  Keeping the copy with the best log was tried first, and picked the forgotten chain: the two chains' views cannot be compared.
- **Test.** `TestM5ASplitAfterARebuildTakesNoIDThatAMissedChainMayHave`, `TestM5AReusedIDCostsNoOtherChainItsSlots` and `TestM5ConsentIsAskedIfTwoChainsShareAnID` in `internal/protocol/plan`.
- **Cost.** 64 to 256 of a cluster's 32,768 IDs, for each rebuild that a split follows.
- **The second fix.** A rebuild that missed more than 64 chains could still give an ID out again, and no number to pass over is always right. A chain that is made after a rebuild
  now has [an era](../chain-eras.md), which tells its copies from those of the earlier chain. The script only showed the reuse, which is now harmless.
  `TestADiskThatReturnsWithAReusedChainIDHarmsNoChain` in `test` takes its place: it makes the same reuse, brings the disk back, and checks both chains' keys.
- **What is left.** See [there](../chain-eras.md#what-is-left).
