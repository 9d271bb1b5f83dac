# A transaction with WATCH passes a MOVED on its slot

Scripts: `apps_watch_passes_moved`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** At a stopping node, `SET k 1`, `WATCH k`, `MULTI`, `SET k 2`, `EXEC` get `MOVED`, and then all succeed. The
  client sends the first on, and k ends as 1.
- **Cause.** By reading: `conn.submit` (server/conn.go) never asks `Session.Moved` for a WATCH, and `Moved`
  (server/redis/moved.go) returns nil while `watching()`, before it looks at `s.moved`. It is the same code as in
  `studio_planned_stop_fails_transactions`, so mend them together.
- **Fix.** A `WATCH` asks `Moved` as a write does. An open `WATCH` now holds back only new hints, and never a `MOVED` that stays:
  a watch on another slot had let writes pass as well.
- **Cost.** None.
- **Test.** `TestNoWatchedTransactionPassesAMovedWrite` in `internal/server`.
