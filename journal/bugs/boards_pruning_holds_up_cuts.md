# After an outage, an archive took no cut until it had deleted its recent files

Scripts: `boards_pruning_holds_up_cuts`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on boards, the feed and backups.
- **How it showed.** With `--every=1s`, 15 s passed between two cuts.
- **Cause.** The loop of the cuts deleted all needless rounds, one at a time, and an outage leaves thousands.
- **Fix.** Pruning gets one `--every`, and 2 s at least. The rest go after later cuts. A pruner in the background would need its own order with the rounds' writer, for little gain.
- **Test.** `TestPruningGivesWayToTheNextCut` in `internal/tools/backup`.
- **Cost.** Needless rounds stay somewhat longer. While some are left, a cut comes later by the time that a cut takes, or every 2 s if `--every` is less.
