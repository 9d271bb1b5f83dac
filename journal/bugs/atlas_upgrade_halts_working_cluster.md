# An upgrade halted a cluster that worked

Scripts: `atlas_upgrade_halts_working_cluster`. **Fixed.**

- **Found by** a new tester of the fix for [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A rebuild by `07516e4a` had forgotten a merge, and the cluster served every key. The first new leader raised the alarm, which outlasted a roll back.
- **Cause.** Any tenure of a later epoch raised it.
- **Fix.** A chain that has restarted since a rebuild raises none for a move that handed nothing over, or for a merge whose source has been restored.
  A later rebuild leaves the slots with a restored source that has run beside the merged chain. It asks for consent to drop that chain's older rows.
- **Test.** `TestM4AForgottenMoveThatClosesNoSlotRaisesNoAlarm` and `TestM5ARestoredSourceOfAForgottenMergeKeepsItsSlots` in `internal/protocol/plan`.
- **Cost.** Such a cluster goes on as it did, so a later move of that chain may hang until a rebuild.
- **Second fix.** If the restored source had since been split, a later rebuild still preferred the merged chain's older rows. It took a view's number to show that a chain had run since the last rebuild,
  but a new chain counts from 1. A later chain now also counts if its tenure is the map's, on a node that remembers a map from after that rebuild.
  `TestM5ARestoredSourceKeepsItsSlotsThoughItHasSplitSince` shows it. This case was not staged on real processes.
