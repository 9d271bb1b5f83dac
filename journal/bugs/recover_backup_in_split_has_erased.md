# A backup that is taken while a split is copying holds a player who was erased before the backup began

Scripts: `recover_backup_in_split_has_erased`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** Promise (docs/backup.md): a backup holds "nothing that was erased before it began". docs/erasing.md: the data
  has gone from backups "when you delete those that began before the erasure". Steps: one chain with 30 MB is split, at
  --copy-rate=2MiB, so the copy takes some seconds. Once the player's rows have been copied, TAGERASE erases the player. Only then
  `picket backup` begins, and exits 0. No fault. Expected: no file of the backup has the player's e-mail address. What comes: the
  new chain's file of changes has it. --control: the same, but the backup waits until the split has ended.
- **Cause.** By reading: `follower.admit` (internal/backup/follower.go) follows the split's new chain from its first entry, so the
  backup has all the rows that were copied earlier.
- **Fix.** None has been tried yet.
- **Test.** `test/known/recover_backup_in_split_has_erased.py`, which is expected to fail.
