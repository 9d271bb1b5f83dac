# A disk that others fill amid a large player's restore keeps the chain sealed

Scripts: `backup_full_disk_holds_tag_restore`. **Fixed.** It was what [an earlier fix](backup_tag_restore_nospace_seals_chain.md) had left.

- **Found by** reading that fix.
- **How it shows.** The chain's other players get `TRYAGAIN`, for reads too. Status names the seal and the full disks. Nothing is lost: once there is room, the restore ends by itself.
- **Cause.** The player's old keys are gone by then, and the new ones may not take the half of the reserve that is for deletes.
- **What was considered.** With that half, a restore could stop a node, and all its chains. To open the chain would show half a player.
- **Fix.** [Only that player is sealed](../installing-ranges.md#sealing-one-player), so the others read and delete as on any full disk.
- **Test.** `TestADiskThatFillsAmidARestoreClosesOnlyItsPlayer` in `internal/tools/backup`.
- **The script** waited for another player to be refused before it struck, which no longer happens. A copy that waits for the restored player's refusal held.
