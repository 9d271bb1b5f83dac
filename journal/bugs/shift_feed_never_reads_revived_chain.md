# A feed reader never read a missed chain that returned, if a split had passed over its ID

Scripts: `shift_feed_never_reads_revived_chain`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** A rebuild missed chain 2, and another chain was split. `picket feed --cursors` saved `END` for IDs 2 to 65. The lost nodes returned, and the next rebuild
  gave chain 2 its slots. The reader left out chain 2's new write, and exited with 0.
- **Cause.** [The fix for reused IDs](atlas_reused_id_dispossesses_sound_chain.md) records the IDs that it passes over as gone, so their feeds answered `END`. A reader takes that as final.
- **Fix.** A gone chain with no move on record answers as one does that waits for its slots: with an empty page at `FIRST`, or at the reader's own cursor.
  An error for `END` on a living chain was weighed, but readers use that word to leave a chain out, and to count the chains.
- **Test.** `TestTheFeedOfAChainThatMayReturnDoesNotEnd` in `internal/command`.
- **Cost.** A reader keeps asking for each such ID, four times a second. Any node answers from its map.
- **What is left.** A node of `07516e4a` still answers `END`. A reader that has saved it needs `FIRST` put in its place.
