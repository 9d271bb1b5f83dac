# A rollback after a purge empties a feed whose files were thinned

Scripts: `brook_rollback_empties_thinned_feed`. **Fixed.**

- **Found by** a new tester of a254b68b.
- **Promise.** An entry is served for the whole retention (I14), and a cluster can roll back with its stored data whole.
- **How it showed.** Two purges left three sparse files of 33 MB, with under 1 MB of room in all, in a feed of 64 MiB. After a rollback a cursor that was seconds old got `FELLOFF`.
- **Cause.** `07516e4a` counts an orphaned file at its length. Each pair gets a sparse file of its own, so by the code one blob file may even count many times.
- **Runs.** Broken 2 of 2. The control held once. `07516e4a` alone loses such a feed at the purge itself (`boards_purge_empties_feed`), so here the loss has only moved to the rollback.
- **Fix.** Thinning writes a pair's values end to end, under a file ID that no blob file has, and then replaces the pair's blocks with ones that refer to that.
  A reference has a fixed size, so no block moves, and the index stands. The old link goes last, so a crash at any step leaves every block readable.
  Both releases read the result, and count it at its length. To put the values into the blocks would have had to replace the blocks and the index in one step.
- **Test.** `TestAFileOfOtherValuesPushesNoEntryOut` in `internal/store/feed` now adds up the files' lengths too.
- **Cost.** Each thinning reads the pair's blocks into memory, and writes them again. They take at most about 1/32 of `--feed-size`.
