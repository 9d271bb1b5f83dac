# A manager that stops for a bad page may not say why

Scripts: none. **Fixed.**

- **Found by** a tester of [the fix for a stalled log](ledger_leaders_stalled_log_stops_failover.md), by reading. No release had it.
- **How it showed.** It was not reproduced.
- **Cause.** The manager logged its reason and exited. A line waits only 20 ms for a slow reader.
- **Fix.** The command ends the process as it ends a node's, and gives the last line 2 s.
- **Test.** None shows it.
- **Cost.** The exit may take 2 s longer.
