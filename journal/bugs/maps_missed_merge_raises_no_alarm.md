# Disks that returned with a missed merge left its source serving old values

Scripts: `maps_missed_merge_raises_no_alarm`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** The views were rebuilt from one node that had missed a merge. When the true disks returned, only the merge's target halted. The source gave old values, and took writes.
- **Cause.** The exception for [a cluster that works without a forgotten merge](atlas_upgrade_halts_working_cluster.md) took any running source for a restored one.
- **Fix.** A copy from before the rebuild whose log ends in a gap gets no exception, and so raises the alarm.
- **Test.** `TestM4ADiskThatReturnsWithAMissedMergeRaisesTheAlarm` in `internal/protocol/plan`.
- **Cost.** Every chain then halts until a rebuild.
