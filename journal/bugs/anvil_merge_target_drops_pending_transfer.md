# The restore of a lost merge's target ended the acquired slots' pending transfers, unpaid and unlisted

Scripts: `anvil_merge_target_drops_pending_transfer`, `anvil_merge_target_ignores_erase`. **Fixed.**

- **Found by** a tester of `b1b9a476`, which made this restore the only way. Restoring the target first had the fault before that.
- **How it showed.** The chains finished a merge while the managers were down, and the archive stored a pending gift from the moved slots. Both chains were lost.
  After the target's restore the giver had paid, the payee had nothing, and the list was empty. Later transfers from those slots were not listed either.
- **Cause.** The restore took the chain's slots from the map, which lags behind a move, although the chain serves what it has acquired as soon as it opens.
  So the gift passed for one whose home had moved away, and was ended with no outcome.
- **Fix.** If the chain's files end with the Acquire of a move that the map still shows, `endArchivedMerge` gives the restore the layout after that move.
  Everything that asks for the chain's slots then sees what it would after a finished merge. The chunks, the seal, the need for `--partial` and the blind spot towards other chains stay as they were.
- **Not chosen.** `reachOf` has these slots too, but also those of a move that was only being copied. Their transfers and erasures are the source's.
- **Test.** `TestTheRestoreOfAMergesTargetCoversTheSlotsThatItAcquired` in `test` checks the list and the erasure. Only the script has a transfer that is pending.
  With gifts in all six directions between the target, the moved slots and a third chain, before the move, after it and after the archive's end, the list had exactly the four late ones that touch the third, and no repeat paid twice.
- **Cost.** None.
