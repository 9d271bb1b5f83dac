# A rebuild gave a chain's slots to the empty target of a split

Scripts: `atlas_split_on_spoilt_cluster_drops_rows`. **Fixed.**

- **Found by** a new tester of the fix for [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** `07516e4a` forgot a merge that was copying, and then ordered a split, which hung. The new rebuild ended that split as done, and the source dropped half of its rows.
- **Cause.** The source's tenure had the forgotten merge's later epoch, which was taken to mean that it had seen the split end.
- **Fix.** Such a split is called off. Besides, a rebuild refuses to take slots from a chain that has their rows, unless the heir has rows of them too,
  or a later record shows that they have left. No `--accept-loss` overrides that.
- **Test.** `TestM5ASplitThatItsSourceNeverJoinedMovesNoSlots` and `TestM5NoConsentGivesRowsAwayOnAnEpochAlone` in `internal/protocol/plan`.
- **Cost.** A cluster whose rebuild is refused needs its missing disks, or a backup.
