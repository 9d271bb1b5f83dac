# A backup amid a stalled merge holds a player who was erased before it began

Scripts: `rust_backup_in_merge_has_erased`. **Open.**

- **Found by** a tester of [the fix for a move's source](recover_backup_after_split_has_erased.md), which had this as a lead.
- **How it showed.** Once a merge's target had the player's rows, its link to the source was cut. The player was erased, and a backup began. It exited with 0, and had the player's value.
- **Cause.** The target is in the layout, so its snapshot has the rows that it has copied. It has not replayed the erasure.
- **Not tried.** The rows cannot simply be left out, since the target may acquire them before the cut, or in an archive's later rounds.
  A fix would leave them out, keep the copy's entries out of the changes too, and take a new snapshot when the target acquires.
- **Remedy.** Delete a backup that began amid a merge as if it had begun before that merge.
- **Test.** `test/known/rust_backup_in_merge_has_erased.py`.
