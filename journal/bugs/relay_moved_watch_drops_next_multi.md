# A WATCH that got MOVED made a later MULTI return nil, though that watched nothing

**Fixed.** It was never released.

- **Found by** a tester of [the hints to transactions](studio_planned_stop_fails_transactions.md).
- **How it showed.** Through planned restarts, valkey-glide got nil for 3 to 8 plain transactions in each run, and raised no error.
- **Cause.** Any error to a `WATCH` dooms the connection's next `EXEC`. The library follows a `MOVED` unseen, and ends that
  transaction at the new head, so the next `EXEC` at the old one is another's.
- **Fix.** Such a `WATCH` dooms only an `EXEC` of its own slot. That one must not run, since it may rest on the watch.
- **What is left** (by reading). A plain `MULTI` of that very slot gets nil once, if the head comes back and the connection has run no `EXEC` since.
- **Test.** `TestAMovedWatchDoomsOnlyATransactionOfItsSlot` in `internal/server`.
- **Cost.** One comparison for each queued command.
