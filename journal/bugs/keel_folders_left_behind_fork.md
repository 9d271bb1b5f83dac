# Managers that return to the folders that they were copied from are sure of them, and one member forks its chain

Scripts: `keel_folders_left_behind_fork`. **Fixed** for this case. [More members](cairn_last_moved_folder_passes.md), or [managers that were moved at once](keel_folders_left_together_fork.md), can still fork.

- **Found by** a new tester of M11. `07516e4a` has it too.
- **How it showed.** Each manager's folder was moved by `cp -a`, and the original kept. Later all three started on the originals, beside one cut-off member, which served an overwritten value and took a write.
- **Cause.** Copying leaves no trace in the original, so `vouchForFolder` found it as it was left.
- **Fix.** The plan was to number the folders, but the note's `NextEpoch` (M3) already rises with each run, and the other managers and the witnesses keep it. A manager now stores that number before it sends it.
  If its floor has a higher one, it has run elsewhere since, and the folder counts as a copy. That is stored before the new number is. Until it knows its floor, a manager tells the others that it is unsure.
  No message and no format has changed, so acceptors of `07516e4a` serve as well.
- **Test.** `TestM11AFolderThatWasLeftBehindCountsAsACopy` in `internal/manager`. After a rolling upgrade, 40 rounds of killing one to three managers, often while they started, raised no false alarm.
- **Cost.** One sync at each start and change of witnesses. A folder also counts as a copy, until it is vouched for, after a run of `07516e4a`, after a run on a full disk, and if its `notes.json` was deleted.

## The tester's leads

- **A manager that had seen a copy written over its folder forgot that after a new mount.** The old record stayed until the folder was vouched for, and a new mount excuses a changed anchor.
  The finding is now stored at once. `TestM11ACopyOverTheFolderOutlastsANewMount` shows it. No real mount was tried.
- **A node's copy from before the upgrade has no record,** and so passes for the original. Not changed: it looks just like the node's own folder at the upgrade.
  To doubt both would make a chain that is upgraded at new addresses wait for an operator (I9). Only a record in the managers' state that the node has run this release could tell them apart, and that was not built.
