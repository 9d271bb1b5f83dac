# A backup that is taken while a split is copying holds a player who was erased before the backup began

Scripts: `recover_backup_in_split_has_erased`. **Fixed,** but for [rows that a chain holds and does not serve](recover_backup_after_split_has_erased.md).

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** Promise (docs/run/backup.md): a backup holds "nothing that was erased before it began". docs/run/erasing.md: the data
  has gone from backups "when you delete those that began before the erasure". Steps: one chain with 30 MB is split, at
  --copy-rate=2MiB, so the copy takes some seconds. Once the player's rows have been copied, TAGERASE erases the player. Only then
  `picket backup` begins, and exits 0. No fault. Expected: no file of the backup has the player's e-mail address. What comes: the
  new chain's file of changes has it. --control: the same, but the backup waits until the split has ended.
- **Cause.** By reading: `follower.admit` (internal/tools/backup/follower.go) follows the split's new chain from its first entry, so the
  backup has all the rows that were copied earlier.
- **Fix.** Before it seeks its cut, a backup takes a snapshot of each chain that it has admitted. An archive's later rounds still follow a
  new chain from its first entry, which is younger than the archive. A first version took the snapshot after the cut, and so spent one of
  the backup's attempts on each new chain.
- **Test.** `TestABackupAmidASplitLacksAnErasedPlayer` in `test`, which also restores the backup. Without the fix the value is in `changes/00001`.
- **Cost.** A snapshot of the new chain in place of its changes, which had the same rows.
