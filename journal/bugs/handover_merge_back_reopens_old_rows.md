# Old disks reopened slots that had left their chain and come back

Scripts: `handover_merge_back_reopens_old_rows`. **Fixed,** but for a chain that has been restored from a backup.

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** A chain split and merged back, and restarted from disks older than both. It served the old values, and status said "All is well".
- **Cause.** S6 and S7 compared ranges, and the managers did not record that the chain had been without a part of its own.
- **Fix.** A chain's record lists its splits. Neither a restart's view nor `Settle` gives it slots that a split has taken since its tenure was settled. The step itself works that out, since a head's applied tenure may lag behind its log, and would close slots that are sound. The first version also closed the slots of a restored chain, whose tenure is of an old epoch too; `TestTransfersAreNotRepeatedAfterSlotsHaveLeftAndComeBack` caught that. A chain that has ever been restored is exempt, until a restore records the epoch at which it ran.
- **Test.** `TestSlotsThatHaveBeenAwaySinceADiskWasCopiedStayClosed` in `internal/protocol/move`, and `TestARestartIsNotSureOfSlotsThatHaveBeenAway` in `internal/protocol/plan`.
- **Cost.** About 30 bytes in the map for a chain that has split. Splits that ended under an earlier release are not listed.
