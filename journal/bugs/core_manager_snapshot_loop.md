# One repeated append wedged a manager

Scripts: `core_manager_snapshot_loop`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** After a snapshot and a lost reply, the leader sent that snapshot again without end, and the two could commit nothing.
- **Cause.** The library looks for the entry before an append in its log, which lacks the snapshot's last.
- **Fix.** The gate leaves that check out when the append follows the snapshot's last entry, by index and term.
- **Test.** `TestEmptyDiskCatchesUpFromASnapshot` in `internal/manager`.
- **Cost.** None.
