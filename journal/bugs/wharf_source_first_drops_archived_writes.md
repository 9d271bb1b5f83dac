# Restoring a lost merge's source first dropped writes that the archive had

Scripts: `wharf_source_first_drops_archived_writes`. **Fixed** for merges.

- **Found by** a tester of the fixes to restores. The manual's advice came with `3b0cc3ef`.
- **How it showed.** The chains finished a merge while the managers were down, and the archive stored the target's later writes to the moved slots. Both chains were lost.
  The source was restored first, as the manual said, and a purchase, a gift and an erasure were undone. Restoring the target first kept them.
- **Cause.** A restored source cancels the move, and takes its slots back as of the last cut. Its restore never looked whether the target's files have the Acquire.
- **Fix.** `expectNoLaterOwner` looks. If they do, the source's restore is refused, and says to restore the target, whose word ends the merge (S7).
- **Test.** `TestALostMergeIsNotCalledOffIfTheArchiveHasItsEnd` in `test`. The script asserts that the source's restore succeeds, so it now gives no verdict.
  A copy that follows the refusal, and restores the target with `--partial`, keeps all three writes.
- **Cost.** One more reading of the target's files, when both chains of a merge are lost.
- **Left.** By reading, a split's target has no slots in the map, and so cannot be restored first. Its slots go back to the last cut, whose time the source's restore prints.
  That is the limit of every slot that a lost chain has gained since the cut (B8), and the restore states it truly.
  [Taking the target's recent changes](../lost-chains-together.md#left) was weighed, and not built.
- **Since then** the restore names what it leaves out: each TXN's ID and keys, and a count of the plain writes to each key. It makes the erasures among them again, so those players do not come back.
  That goes for any slots that go back to the cut. `TestTheRestoreOfALostSplitNamesTheWritesThatItLeavesOut` shows both on real processes.
- **Seen on the way.** An archive follows a split's target only from its first cut with that chain, and the hand-over does not ask for one, as a merge's does.
  So for up to one `--every` the target's writes are in no file, and cannot be listed either.

## Tested by someone else

- **Failed, and mended.** The list had a player's writes from before their erasure, "to be sent again", which would have brought the player back. An erasure now takes them off it. The same test shows that.
- **The test had a race.** It killed the manager whether or not the archive had heard of the new chain. With the archive paused at that moment it got no more cuts, and failed.
  It now waits for that chain's first file, and passes with the same pause.
- The manual said that all later writes are listed. It now says that only archived ones are, and the target's gap is a known issue.
- **Not tried:** an erased tag with a pending transfer, or with a third lost chain.
