# A manager took Raft entries from any leader

Scripts: `ops_manager_without_peers`, `ops_other_clusters_leader`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** A manager that was restarted empty and without `--peers` took the whole log and counted itself a majority. A partition then gave a chain two heads. With a wrong address, one cluster's leader overwrote another's manager.
- **Cause.** The Raft port checked neither the cluster nor the list of managers.
- **Fix.** Rule I2. Each connection begins with a greeting, which gets the same check as a note. An empty manager and its acceptors go by address, so it cannot take another cluster's note either.
- **Test.** `TestAManagerWithoutItsPeersGetsNoLog` and `TestBothOfAManagersPortsCheckTheCaller` in `internal/manager`. `TestSecurity` now knocks at that port with a greeting.
- **Cost.** Protocol: one more round trip for each Raft connection. While one of its own managers is of an earlier release, a manager lets in callers that do not greet.
