# A reused chain ID made a rebuild retire a sound chain

Scripts: `atlas_reused_id_dispossesses_sound_chain`. **Narrowed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A rebuild missed a split, and a later split got the same ID. When the missing nodes returned, the next rebuild gave that ID every slot between the two ranges, and their chain dropped its rows.
- **Cause.** The next ID was the one after the last that the rebuild had found, and the claims of both chains were joined into one range.
- **Fix.** The first split after a rebuild passes over 64 IDs, or a multiple after further rebuilds. A missed chain that returns raises the alarm, and the next rebuild gives it its slots.
  Where `07516e4a` has already reused an ID, records with different first slots count as different chains. The rebuild asks for consent, and names the folders to copy.
  Keeping the copy with the best log was tried first, and picked the forgotten chain: the two chains' views cannot be compared.
- **Test.** `TestM5ASplitAfterARebuildTakesNoIDThatAMissedChainMayHave`, `TestM5AReusedIDCostsNoOtherChainItsSlots` and `TestM5ConsentIsAskedIfTwoChainsShareAnID` in `internal/protocol/plan`.
- **Cost.** 64 to 256 of a cluster's 32,768 IDs, for each rebuild that a split follows.
- **What is left.** A rebuild that misses more than 64 of the newest chains can still give one of their IDs out again. If their disks then return, the next rebuild asks for consent as above, and drops nothing unasked.
  No number to pass over is always right, since disks that are old enough hide any number of splits. Random IDs would do, but chains are kept in arrays by ID, and transfers and cursors store it in two bytes.
  A refusal has nothing to go by: disks from before the splits look exactly like a cluster that never split, so it would bar every split after every rebuild, and no operator could know more. The script in `test/known` shows the reuse.
