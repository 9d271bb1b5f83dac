# An EXEC ran although its watched key had changed, after its chain was restored

Script: `backup_watch_outlives_restore`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** A client watched a wallet through a node outside the chain. The chain was lost and restored, another client changed the wallet, and the first one's EXEC overwrote that.
- **Cause.** A WATCH's version was a bare sequence number, and a restored chain counts afresh.
- **Fix.** The version has the view in its high bits. A head also refuses a version beyond the end of its log.
- **Test.** `TestAWatchDoesNotOutliveItsChainsLog` in `internal/command`.
- **Cost.** Format 7, since an older head would take such a version for a recent one. Until `picket upgrade`, only the second check holds.
