# A reused chain ID made a rebuild retire a sound chain

Scripts: `atlas_reused_id_dispossesses_sound_chain`. **Open.**

- **Found by** a new tester of the fix for [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A rebuild missed a split, and a later split got the same ID. When the missing nodes returned, the next rebuild gave that ID every slot between the two ranges, and their chain dropped its rows.
- **Cause.** The claims of both chains were joined into one range.
- **Fix.** In part. A chain keeps its first slot for life, so records with different first slots are now of different chains, and the sound chain keeps its rows.
  The forgotten chain's slots become a lost chain. The rebuild first asks for consent, and names the folders to copy.
  Keeping the copy with the best log was tried first, and picked the forgotten chain: the two chains' views cannot be compared.
- **Test.** `TestM5AReusedIDCostsNoOtherChainItsSlots` and `TestM5ConsentIsAskedIfTwoChainsShareAnID` in `internal/plan`.
- **Cost.** None.
- **What is left.** The ID is still given out twice, as by `07516e4a`. So the forgotten chain's keys come back only from a backup, and the script still fails on those.
