# A backup that is taken just after a move holds a player who was erased before the backup began

Scripts: `recover_backup_after_split_has_erased`. **Open.**

- **Found by** looking for the mistake of [a backup amid a split](recover_backup_in_split_has_erased.md) elsewhere.
- **How it showed.** A chain with 100,000 keys is split. Once the new chain has the player, they are erased, and then a backup begins.
  The old chain's snapshot has the player's value. It does not once the old chain has dropped the rows that it gave away.
- **Cause.** A snapshot has all of a chain's rows, also those of closed ranges, and an erasure reaches only the chain that serves the slot.
  By reading, the same holds for a move's target whose copy has stalled or been cancelled before it has replayed the erasure.
- **Fix.** None has been built. To leave closed ranges out of a snapshot may lose data: an archive needs a target's rows when it acquires
  them, and `likelyLayout` gives a slot to a source that has yet to drop its rows. To wait until no chain has any would let a stuck move stop
  every backup. A fix has to leave a range out only where the cut shows that another chain of the backup serves it, and take a new snapshot if the range opens.
- **Test.** `test/known/recover_backup_after_split_has_erased.py`, which is expected to fail.
