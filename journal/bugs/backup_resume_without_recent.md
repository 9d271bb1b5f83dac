# An interrupted restore of a lost chain could not go on once recent changes were removed

No script. **Fixed.**

- **Found by** independent testing of `283f004`, as a lead.
- **How it showed.** The error for a damaged file of `recent/` advises moving it away. The sealed chain then refused the restore, as "another backup".
- **Cause.** The chain is sealed under a name that has the end of its recent changes, and may already hold them.
- **Fix.** If the cut is the same, the command has the head empty the chain, and fills it anew. Another chain that has yet to do so is waited for, as a lost one is.
- **Test.** `TestAnInterruptedChainStartsOverWithoutItsRecentChanges` and `TestTwoInterruptedChainsBothStartOver` in `internal/tools/backup`.
- **Cost.** A new request, `start-over`, which earlier nodes refuse.
