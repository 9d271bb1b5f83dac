# The restore of a lost merge's target passed over `--erase` of a player in the acquired slots

Scripts: `anvil_merge_target_ignores_erase`. **Fixed.**

- **Found by** a tester of `b1b9a476`. Before that commit the manual's order, source first, erased the player.
- **How it showed.** Both chains of a merge that the managers had not seen end were lost. The source's restore was refused, the target's said "with 0 tags of --erase erased", and the player was served again.
- **Cause.** That of [anvil_merge_target_drops_pending_transfer](anvil_merge_target_drops_pending_transfer.md): by the map, the tag belonged to another chain.
- **Fix.** The same. The tags of `--erase` are now sorted by chain only after the lost chain's files have been read.
- **Test.** `TestTheRestoreOfAMergesTargetCoversTheSlotsThatItAcquired` in `test`.
- **Cost.** None.
