# Old disks reopened slots that had left and come back, after a roll back or in a restored chain

Scripts: `atlas_merge_back_still_reopens_old_rows`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A chain split, merged back, and restarted from disks older than the split. It gave old values (a) if the cluster had been rolled back to `07516e4a` and forward again, or (b) if it had once been restored.
- **Cause.** (a) Managers of `07516e4a` drop the list of a chain's splits. (b) A restored chain was exempt from that list for life.
- **Fix.** (a) Slots come back only by a merge, and every release keeps a retired chain's last slots and epoch. The managers make the list again from those, so it also covers merges that `07516e4a` made.
  (b) A restore stores its epoch in a row that earlier releases pass over, and only splits before that epoch are excused.
- **Test.** `TestS6SplitsThatTheManagersHaveLostAreRecalled` in `internal/protocol/plan`, and `TestOnlyARestoreSinceASplitReopensItsSlots` in `internal/protocol/move`.
- **Cost.** If a head of `07516e4a` ends a restore and is replaced by a new one before its next step, slots that the chain had gained stay closed, and the restore must be run again.
- **What is left.** The list is made again only once new managers have seen the chain run on its true disks. A whole-cluster restore carries the row of (b) into the new cluster, where it excuses the splits below that epoch.
