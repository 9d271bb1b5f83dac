# A backup amid a stalled merge holds a player who was erased before it began

Scripts: `rust_backup_in_merge_has_erased`. **Fixed.**

- **Found by** a tester of [the fix for a move's source](recover_backup_after_split_has_erased.md), which had this as a lead.
- **How it showed.** Once a merge's target had the player's rows, its link to the source was cut. The player was erased, and a backup began. It exited with 0, and had the player's value.
- **Cause.** The target is in the layout, so its snapshot has the rows that it has copied. It has not replayed the erasure.
- **Tried, and undone** (`b8bd5410`). The rows cannot simply be left out, since the target may acquire them before the cut, or in an archive's later rounds.
  So the backup left out the copy's rows and entries, marked those files, and took a new snapshot at the hand-over, where the archive's recent changes stopped until the next cut.
  The script then held, but there is no cut while any chain is down, so [an archive could lose confirmed writes](sieve_archive_stops_at_hand_over.md). That is worse.
- **Not chosen at first.** To refuse or delay the backup would stop backups for the hours that a merge takes. To leave out only the tags that have a tombstone at the source loses a player who has come back,
  since the target does not know how far it is in the source's log. To filter the recent changes too would leave a hole in them, whenever they and a cut disagreed on whether the copy is still lacking.
- **Weighed later, and not built.** The undone fix for plain backups alone would pass the script, but archives would still leak, and would have to refuse to go on from such a backup.
  A copied row that the source no longer has can safely be left out, since the target must delete it before it acquires. But the target's later entries bring older rows too,
  and each would need a question to the source, whose answer says nothing once the slots have left.
- **Fix.** [A backup waits](../backups-amid-moves.md) until each chain has been seen without a move's second copy, and fails if the move has stalled. `--partial` goes on only if one chain of the move cannot be read, and warns.
- **Test.** `TestNoBackupBeginsAmidAStalledMerge` in `test`. The script expected the backup to succeed, so the test has taken its place.
