# An archive that waited for its folder took another archive there for its own, and spoilt it

Scripts: `crate_waiting_archive_spoils_successor`. **Fixed.**

- **Found by** a new tester of the archive's fixes (`bed274d7`).
- **How it showed.** An archive's disk was replaced, and a second `picket archive` was started at the same path while the first still waited. Once the new archive had as many cuts as the lost one, the first added to it. The sound command exited with 1. The first went on printing cuts, and `--check` called the archive damaged from the first of those.
- **Cause.** `expectLastCut` and `expectBackup` asked only whether a file of that *name* exists.
- **Runs.** Broken in 2 of 2. The control held. `07516e4a` spoils it too. One process at a time gives a milder form, seen once: restarted while its disk is unmounted, it begins a new archive beneath the mount point. When the disk returns, its rounds go into the old archive, which fails `--check` until a restart adds a cut.
- **Fix.** Before each cut and each round, the manifest must be the one that the command began with. Before a cut, so must the last cut be its own. With another backup there it exits, and with no manifest it stores nothing.
- **Test.** `TestAnArchiveAddsNothingToAnotherInItsPlace` in `internal/tools/backup`.
- **Cost.** Each round that has changes reads the manifest, and each cut the last cut too. An archive that starts while its disk is unmounted still begins anew beneath the mount point, and now exits when the disk returns.
