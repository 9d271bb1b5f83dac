# Managers that were upgraded on a full disk later counted as copies

Scripts: `latch_full_disk_loses_vouching`. **Fixed.**

- **Found by** a new tester of [the retry of a run's number](cairn_full_disk_makes_copies.md).
- **How it showed.** Each manager was upgraded while its disk was full, which was then freed. Later all managers and one node crashed, and its chain waited for `picket node lost`.
- **Cause.** `awaitVouching` tried once to store that the folder is current. So did `watchAnchor`, for a changed anchor.
- **Fix.** The record [is owed until it is stored](hasp_full_disk_hides_copy_over_folder.md).
- **Test.** `TestM11AVouchingIsStoredOnceTheDiskTakesIt` in `internal/manager`.
- **Cost.** None. A run whose disk stays full to its end still leaves the next in doubt, until that one is vouched for.
