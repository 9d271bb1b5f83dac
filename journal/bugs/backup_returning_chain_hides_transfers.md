# A chain that only seemed lost came back with transfers that a restore had not listed

Scripts: `backup_returning_chain_hides_transfers`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** Its neighbour's restore exited with 0 and listed none, and a repeat of one paid again.
- **Cause.** Another lost chain was taken to have only what the archive has, which is false if its disks return.
- **Fix.** A warning was not enough. Disks that are gone and disks that are not mounted look the same, so the restored chain is filled but stays sealed, and notes whom it waits for. The restore of the last of those opens it.
  If their disks return instead, the same command reads their feeds, and opens it. `--partial`, which accepts an incomplete list, still opens it at once.
- **Test.** `TestARestoredChainWaitsForOneThatMayComeBack` and `TestRestoreTwoLostChains` in `internal/tools/backup`.
- **Cost.** Of several lost chains, none serves before the restore of the last. With earlier nodes, each waiting one needs a second run.
