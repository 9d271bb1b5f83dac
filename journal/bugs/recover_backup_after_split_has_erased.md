# A backup that is taken just after a move holds a player who was erased before the backup began

Scripts: `recover_backup_after_split_has_erased`. **Fixed.**

- **Found by** looking for the mistake of [a backup amid a split](recover_backup_in_split_has_erased.md) elsewhere.
- **How it showed.** A chain with 100,000 keys is split. Once the new chain has the player, they are erased, and then a backup begins.
  The old chain's snapshot has the player's value. It does not once the old chain has dropped the rows that it gave away.
- **Cause.** A snapshot has all of a chain's rows, also those of closed ranges, and an erasure reaches only the chain that serves the slot.
  By reading, the same holds for a move's target whose copy has stalled or been cancelled before it has replayed the erasure.
- **Fix.** A snapshot leaves out the rows of other slots once its own tenure says that the move has ended, which is when the chain may drop them (S8).
  That first fix was not enough. With two of three managers stopped the move never ends, the new chain serves, and the backup had the player again (1 of 1; the control held).
  So a backup or a new archive also takes the source's snapshot again, without those rows, if the target's files show that it has acquired them.
  A release is final then, even in a rebuild. Rows are never left out earlier: an archive needs a target's rows when it acquires them,
  and `likelyLayout` gives a slot that nobody claims to its source. The closed range's count stays in the snapshot. Every restore after a move takes portions, which lack it.
- **A lead that is left.** A target that has yet to replay the erasure keeps its rows. One try with 20 MB of writes before the erasure, at `--copy-rate=1MiB`, showed no leak.
- **Test.** `TestABackupLeavesOutOnlyTheRowsOfAnEndedMove` in `internal/command`, and `TestABackupOfASplitThatNoManagerEndsLacksAnErasedPlayer` in `test`.
- **Cost.** A second snapshot of a source that is caught between its release and the move's end. The first is deleted at the end, with a warning if it cannot be.
- **Since replaced.** The second snapshot has gone: [a backup now waits](../backups-amid-moves.md) for such a move to end.
