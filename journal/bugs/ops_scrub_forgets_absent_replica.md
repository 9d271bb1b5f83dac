# A scrub's finding went while the odd replica was away

Scripts: `ops_scrub_forgets_absent_replica`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** It came back with the same wrong copy, and status said that all was well.
- **Cause.** A finding was dropped when the present members agreed, whoever they were.
- **Fix.** It stands while the chain is short of a node that was compared then.
- **Test.** `TestAFindingStandsWhileTheOddOneIsAway` in `internal/tools/backup`.
- **Cost.** None.
