# A WATCH that got MOVED failed the next watched transaction, of any slot

Scripts: `bobbin_moved_watch_fails_next_watch`. **Fixed.**

- **Found by** a new tester of [the fix for failed `WATCH`es](quill_failed_watch_drops_later_multi.md), which caused it.
- **How it showed.** `EXEC` gave nil, though nobody had written its key. Nothing was applied.
- **Cause.** An `EXEC` with a good `WATCH` did not ask which slot the failed one had.
- **Fix.** It asks, as one with no `WATCH` does.
- **Test.** `TestAMovedWatchSparesAWatchedTransactionOfAnotherSlot` in `internal/server`.
- **Cost.** None.
