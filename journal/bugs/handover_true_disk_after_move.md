# A returning disk was erased if its chain had gone, and halted nothing that had moved

Scripts: `handover_true_disk_after_move`, also with `--retired` and `--split`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** A chain went on from old disks, and was then merged or split. The true disk returned. If the chain had gone, the last copy of acknowledged writes was dropped under "All is well". Otherwise there was an alarm, but the moved keys served old values and took writes.
- **Cause.** Gaps, rivals and the halt belonged to a chain, and the writes belong to slots. `dissolve` threw the gaps away, and `Replica.Dissolve` made none of C7's checks.
- **Fix.** Rule C9 ([the design](../a-chains-end.md)). A gap names its slots, and halts whichever chains have them. A chain that has gone keeps its gaps, and its copies go by C5 and C7. A diverged copy of slots that have moved writes its state to `aside/`, since choosing its history would drop those keys as a move's leftovers.
- **Test.** `TestC9AGapHaltsJustTheChainsThatHaveItsSlots` in `internal/protocol/plan`. `TestEndings` in `internal/lab/sim`, with the mutants named C9.
- **Cost.** More chains halt for one disk. One optional field in a gap, which `07516e4a` ignores. The map keeps the gaps of chains that have gone. A chain that went under `07516e4a` has lost its gaps for good.
