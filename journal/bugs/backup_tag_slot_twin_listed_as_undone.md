# Another player's restore passed for this one's

Script: `backup_tag_slot_twin_listed_as_undone`. **Fixed** before any release.

- **Found by** independent testing of [the list of other runs](backup_tag_later_cut_redoes_half.md).
- **How it showed.** Whole transfers were named as undone, if another player of the slot had been restored.
- **Cause.** A run was known by its slot alone.
- **Fix.** Its request ID has 14 bits of the tag's hash too.
- **Test.** `TestAPlayersListHasWhatOtherRunsUndidBeforeItsCut` in `internal/tools/backup`.
- **Cost.** None.
