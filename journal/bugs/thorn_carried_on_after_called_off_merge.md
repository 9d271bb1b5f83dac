# A backup that was carried on past moves kept erased players

Scripts: `thorn_carried_on_after_called_off_merge`, `thorn_carried_on_after_split_and_merge`. **Fixed.** `07516e4a` has the second, and gives no verdict on the first.

- **Found by** the tester of [the last fix here](winch_carried_on_backup_has_erased.md), each in three runs of three.
- **How it showed.** Between two attempts a merge was called off, or slots left a chain and came back. Players were erased in the other chain, and stayed in this one's snapshot.
- **Cause.** The second run compared the chain's tenure at both ends, which was the same.
- **Fix.** Any step of a move among the chain's changes has it copied again. That takes the place of the comparison.
- **Test.** `TestABackupThatIsCarriedOnCopiesAChainWhoseSlotsHaveBeenAway`, seen to fail without the fix. The scripts hold, with and without `--control`.
- **Cost.** Those copies.
