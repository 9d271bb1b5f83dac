# Sweeps spent the reserve while a backup held the old files

Scripts: `disk_sweep_eats_reserve`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** The source of a backup ran out of disk in 10 s, and stopped.
- **Cause.** A nearly full node moved a quarter of its free space each second, though the files that it emptied were pinned.
- **Fix.** While any file is pinned, moves stop at three quarters of the reserve.
- **Test.** `TestASweepKeepsTheReserveWhileItsFilesArePinned` in `internal/store`.
- **Cost.** Such a node may answer NOSPACE until the backup or copy ends.
