# A retired chain's feed was erased after a moment on empty folders

Scripts: `handover_retired_feed_given_up_at_once`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** A retired chain's nodes ran for six seconds without their volumes. Back on their true disks they dropped the feed, and a reader got `FELLOFF` for changes that were 15 s old.
- **Cause.** `dissolve` ended a retired chain the moment that it looked lost.
- **Fix.** It waits, as C3 has every chain do, until each of its nodes has been declared lost or has run for longer than its feed keeps anything ([the design](../a-chains-end.md)).
- **Test.** `TestC9ARetiredChainWithEmptyDisksWaitsUntilEachIsDeclaredLost` in `internal/protocol/plan`, and `TestEndings` in `internal/lab/sim`.
- **Cost.** A retired chain that has truly lost its disks is a problem in status for about twice the feed's retention, unless an operator gives its nodes up. One optional field at the managers.
