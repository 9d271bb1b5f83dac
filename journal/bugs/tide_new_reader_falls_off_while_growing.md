# While a split ages out of the feed, a new reader can die with FELLOFF

Scripts: `tide_new_reader_falls_off_while_growing`. **Fixed.** What is left, `07516e4a` has too.

- **Found by** a tester of 9cf29fe5. 1039a87f made it likelier.
- **How it showed.** With a retention of 20 s and a split every few seconds, 55 of 722 runs of `picket feed --once` ended with `FELLOFF`. On `07516e4a` 2 of 565 did.
- **Cause.** A new reader starts at the block that is next to expire. A first page that has to wait is pinned, and most waits were [needless](tide_new_reader_falls_off_after_shrinking.md).
  Once those were gone, 11 of 741 died. Traces of eight such readers showed two kinds. Five had waited 20 to 120 ms, as they must, for a hand-over at the start of the feeds.
  Three had not been pinned: their first page ended a few entries on, and the block went before the second was read.
- **Fix.** Expired blocks linger for two trims, which is at most 2 s. `OLDEST` has passed them, but a cursor among them goes on.
  Files go when they did, so the lingering blocks of one that is about to go are read into memory, up to 8 MiB a trim.
- **What is left.** Nothing may linger up to a freeze or a release. Other chains' readers search for those from `OLDEST`, and would overtake the lingering changes.
  So a source's reader can still fall off between its first two pages. It gets an error and no gap, and can start again.
  Nor does a block linger that came by a copy or from before a restart, or that goes by `--feed-size` or the chain's running time.
- **Runs.** On three cores, with readers started back to back. Before, 12 of 1,682 died. After, 2 of 684 did, with a second cluster on those cores, both between their first two pages.
  The reader of `07516e4a` died in 3 of 843 against the nodes from before. No reader got a wallet's changes out of order.
  The script held once in 352 readers. With a first version of the fix, three clusters and the store's tests on those cores, 2 of its 305 died.
- **Tried and dropped.**
  - Keeping the held page, in place of reading it again: 15 of 1,137 died. In the two cases that were traced, what followed the page was gone within 90 ms.
    It is also unsafe, by reasoning: a kept page can outlive its chain's release, and then come after the target's newer changes.
  - Waking a held page as soon as the awaited chain's reader moves, in place of polling: 11 of 799 died, and 4 of 742 without it on the same clusters. The polls were not the cause.
  - Keeping the files for the lingering too: 2 of 2,004 died, but `TestFilesGoAfterTheRetentionWhateverTheirDates` rightly failed.
  - Not pinning after a short wait was not tried, since it would turn the error into a silent skip.
- **Cost.** Applying an entry looks once more at its first key. A cursor reaches an entry, an erased player's too, for up to 2 s longer, which is within the feed's ten minutes.
- **Last fix.** [`OLDEST` is resolved once](../feed-start.md), before the first page. So a release may linger too, and a chain that has given nothing may start later. The script then held. A reader that is slower than the lingering still falls off.
- **Test.** `TestAReaderAtTheStartOutlastsAnExpiry` and `TestALingeringBlockOutlastsItsFile` in `internal/store/feed`, and `TestOldestCursorsOutlastTheirEntriesButNotAnArrival` in `client`.
