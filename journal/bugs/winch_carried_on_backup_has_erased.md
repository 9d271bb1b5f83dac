# A backup that was carried on kept an erased player

Script: `winch_carried_on_backup_has_erased`. **Fixed.** `07516e4a` has it too.

- **Found by** a tester of the operator's tools, on `a864a0e2`, in three runs of three.
- **How it showed.** A first attempt was interrupted while a split's source had released its slots. A player of the new chain was erased, and the backup was run again. The source's snapshot still had the player.
- **Cause.** The second run looks for erasures in the chain's own feed, and for a change of its tenure. Neither shows an erasure of rows that had left before the snapshot. The first run knew that it had such rows, and its note did not say.
- **Fix.** The note says that a snapshot has only the chain's own rows. Any other snapshot of a chain that has had a move is taken again.
- **Test.** `TestASnapshotWithReleasedRowsIsNotCarriedOn`, seen to fail without the check. The script holds, with and without `--control`.
- **Cost.** An unfinished backup of `07516e4a` copies each chain that has split or merged again.
