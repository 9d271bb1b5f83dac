# A leading manager whose log output blocks keeps the lead, and no failover ever ends

Scripts: `ledger_leaders_stalled_log_stops_failover`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** For the 40 s watched, writes got `UNAVAILABLE the chain is missing a member and the manager has no majority`,
  which is false. Status exits 4, shows the manager as "leads", and says "None needed: this mends by itself". Writes resume 0.2 s
  after the pipe is read again.
- **Cause.** By reading: `logFile.Write` in internal/cli/log.go writes to stderr synchronously. `decide` in
  internal/manager/leader.go calls `logViews` while it holds `m.deciding`, on the planner's one goroutine. So the view without the
  dead node is issued, but that it opened is never stored, and `mayFallBack` (W5) withholds every confirmation. Raft's heartbeats
  go on, and nothing watches the planner, so no other manager takes over. Anything else that blocks the planner should do the
  same. Directions: a log that never blocks (bounded, counting what it drops), and a leader that steps down if no round ends.
- **Fix.** None has been tried yet.
- **Test.** `test/known/ledger_leaders_stalled_log_stops_failover.py`, which is expected to fail.
