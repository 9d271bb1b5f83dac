# A full disk hid an abandoned folder, or kept a sound one in doubt for good

Scripts: `latch_full_disk_hides_abandoned_folder`. **Fixed.** So is `latch_full_disk_doubt_never_ends`.

- **Found by** a new tester of [the retry of a run's number](cairn_full_disk_makes_copies.md), which caused both.
- **How they showed.** Managers on abandoned, full folders rightly waited; once there was room and they had restarted, a chain forked. And one that was vouched for on a full disk doubted itself again, so a later failover waited for `node lost`.
- **Cause.** The retry skipped the record of the doubt, and stored the number that hides it. It also judged the floor anew each time.
- **Fix.** A run judges its floor once. While it counts as a copy, it stores the number only after that record.
- **Test.** `TestM11AFullDiskNeitherEndsNorRenewsTheDoubtOfAnAbandonedFolder` in `internal/manager`.
- **Cost.** None.
