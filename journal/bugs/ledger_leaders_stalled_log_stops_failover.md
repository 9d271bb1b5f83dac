# A leading manager whose log output blocks keeps the lead, and no failover ever ends

Scripts: `ledger_leaders_stalled_log_stops_failover`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** For the 40 s watched, writes got `UNAVAILABLE the chain is missing a member and the manager has no majority`,
  which is false. Status exits 4, shows the manager as "leads", and says "None needed: this mends by itself". Writes resume 0.2 s
  after the pipe is read again.
- **Cause.** The log was written straight to standard error, and the planner logs while it holds the lock that every decision needs.
- **Fix.** Every process hands its lines to one goroutine. Whoever logs waits for the line to be written, but not once the backlog is 20 ms old. Beyond 1 MiB, lines are dropped, and the log later says how many.
  A process that ends waits 2 s for its last lines, so a node whose disk has failed also exits in spite of a stalled reader.
- **Test.** `TestAStalledReaderOfTheLogStopsNobody` and `TestAStalledReaderOfTheLogKeepsNoProcessFromDying` in `internal/cli`.
- **Cost.** A process that is killed while its reader is behind loses the lines that were waiting.
