# A bad last frame of the log passed for a torn write

Scripts: `known_last_frame_damage`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A lone member that was killed served the value before an acknowledged write, with no word of damage. After a first fix, so did a chain whose members all lost their power.
- **Cause.** Only a later frame said that one had been synced, and that came up to a second later.
- **Fix.** After each sync, and before any replica is told, the log writes the next frame's number and every chain's tip to `log.synced`, and syncs that. Recovery then knows the frame for damaged, and the chain waits for its entries (D4).
  The note also stands in for the next frame's tips, if those are bad too. At first it was synced only for a lone member. A script showed that by putting an older note back, which a power cut no longer does, so it has been removed.
  If the note is spoilt as well, the disk is that of a node which never had the write, and nothing could tell.
- **Test.** `TestABadLastFrameIsNotTakenForATornOne`, `TestAStoreKnowsOfItsLastWriteAfterAPowerCut` and `TestAStoreKnowsOfAWriteWhoseNextFrameIsBadToo` in `internal/store`.
- **Cost.** A second sync for each group commit. In three short runs of `BenchmarkPeak` it took the median wait for the log from 3.1 ms (3.1 to 3.6) to 4.0 ms (3.7 to 4.1), while the note had only the last frame's tips.
  Where a sync is slow whatever its size, that wait doubles. A chain with such damage on every member stays down.
