# A returning node of 07516e4a dropped a missed chain whose ID a split had passed over

Scripts: `shift_old_node_drops_missed_chain`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A rebuild missed chain 2, whose nodes were off. The rest was upgraded, and another chain was split. The nodes returned with the old program,
  and all three dropped their copies, so chain 2 was lost.
- **Cause.** [The fix for reused IDs](atlas_reused_id_dispossesses_sound_chain.md) records each ID that it passes over as gone, with no members and no gap. That program drops any copy of such a chain.
  [The placeholder](dusk_old_node_drops_history_yet_halts.md) was packed only for a gone chain with a gap.
- **Fix.** It is also packed for a gone chain with no move on record (`Holding.MayBeMissed`). The view's number would have been a narrower sign, but each rebuild raises it.
- **Test.** `TestAnEarlierReleaseKeepsItsCopyOfAChainWhoseIDWasPassedOver` in `internal/model/view`.
- **Cost.** That of the placeholder, now also for a new chain whose split was taken back before it was ordered.
- **What is left.** Managers of `07516e4a` pack no placeholder. If they are rolled back after such a split, old nodes that return then still drop their copies.
