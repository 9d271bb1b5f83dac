# A rebuild on managers of format 8 destroyed a split cluster's layout

Scripts: `rolling_old_managers_rebuild_loses_layout`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on upgrades.
- **How it showed.** Of 200 wallets, 69 were refused, and after a restart 30 of those read as nil and took writes. Status said that all was well.
- **Cause.** An empty manager cannot know that it is too old. It left out of the summary what it did not know, and gave even shares to five chains in a cluster that began with four.
- **Fix.** A node does not report to an empty manager that is too old for its cluster, so such a rebuild waits. If one has happened, the tenures raise the alarm, and the next rebuild works out the first number of chains from them. It refuses if no one number fits. Writes that the wrong chains took meanwhile are not brought over.
- **Test.** `TestANodeDoesNotReportToAnEmptyManagerThatIsTooOld` in `internal/net/control`, and `TestM5ARebuildMendsOneThatKnewOfNoMoves` in `internal/protocol/plan`.
- **Cost.** A new field in a manager's first message. The old manager can say only that nodes are missing; the reason is in the nodes' logs.
