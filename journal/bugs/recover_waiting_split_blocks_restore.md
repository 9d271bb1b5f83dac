# A chain that is lost while it is being split cannot be restored, if it has gained its slots since the cut: each waits for the other

Scripts: `recover_waiting_split_blocks_restore`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** Promise (docs/backup.md): "Backups and archives go on while chains split and merge, and every kind of restore
  works from any cut", and "slots that the lost chain has gained since the cut come back as of the cut". Steps: one chain is
  backed up, and split. The new chain 1 is being split in turn, as when a cluster grows fourfold, and loses its disks. Expected:
  `restore --chain 1` brings it back, at worst with --partial. What comes: it says to run it again "once `picket status` shows no
  such move". But the move waits for the lost chain, so that never happens, and half of the slots stay down. --control: chain 1 is
  not being split.
- **Cause.** By reading: `lacksSlots` (lost.go) refuses for any move in status, even one that is not ordered. `reshape`
  (plan/chains.go) keeps the waiting new chain while its source is lost.
- **Fix.** None has been tried yet.
- **Test.** `test/known/recover_waiting_split_blocks_restore.py`, which is expected to fail.
