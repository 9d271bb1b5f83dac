# A full disk and a new mount hid a copy that was written over a manager's folder, and a chain forked

Scripts: `hasp_full_disk_hides_copy_over_folder`. **Fixed.**

- **Found by** a new tester of [the fix for full, abandoned folders](latch_full_disk_hides_abandoned_folder.md).
- **How it showed.** Backups of all managers' folders were written over them. The managers started on a full disk, and rightly waited. After room was made, a new mount and a restart, three cut-off members served an overwritten value.
- **Cause.** `vouchForFolder` tried once to store its doubt, and a new mount excuses the changed anchor. Five places wrote the record, each with its own answer to a failure.
- **Fix.** One `recorder` writes it. The latest record is owed until the disk takes it: it is tried four times a second and at exit, and the run's number waits for it. That also mends [the lost vouching](latch_full_disk_loses_vouching.md).
  A doubt first deletes the old record, which takes no room, and a used folder with no record already counted as a copy. A folder that holds only a snapshot now counts as used.
- **Why a retry is not enough.** An operator may well stop the managers to enlarge the disk. With the disk full to the end of the run, the old program held at first, but only because the nodes had kept a run's number that the folder had not.
  With the nodes out of reach during that run it forked, and the new program waits.
- **Test.** `TestM11ACopyOverTheFolderOutlastsAFullDiskAndANewMount` in `internal/manager`. It fails without the retry, the deletion or the look at snapshots. The scripts of the four earlier fixes still hold.
  The test of an abandoned folder on a full disk now vouches through `endDoubt`, as the manager does, since only that replaces an owed doubt.
- **Cost.** One more sync when a doubt arises. A disk that refuses even a deletion to the end of the run keeps no doubt. Only tmpfs was filled.
