# A rollback after a purge empties a feed whose files were thinned

Scripts: `brook_rollback_empties_thinned_feed`. **Open.**

- **Found by** a new tester of a254b68b.
- **Promise.** An entry is served for the whole retention (I14), and a cluster can roll back with its stored data whole.
- **How it showed.** Two purges left three sparse files of 33 MB, with under 1 MB of room in all, in a feed of 64 MiB. After a rollback a cursor that was seconds old got `FELLOFF`.
- **Cause.** `07516e4a` counts an orphaned file at its length. Each pair gets a sparse file of its own, so by the code one blob file may even count many times.
- **Fix.** Not tried. Values that were written into the blocks would count rightly in both releases.
- **Runs.** Broken 2 of 2. The control held once. `07516e4a` alone loses such a feed at the purge itself (`boards_purge_empties_feed`), so here the loss has only moved to the rollback.
