# An import believed an old master of a Redis Cluster that had come back empty

Script: `client_import_cluster_failover`. **Fixed.**

- **Found by** trying failovers amid an import.
- **How it showed.** The master at `--from` died, was replaced, and came back empty while it could not reach the others. The next run exited with 0, and Picket had 13,964 of 20,000 keys.
- **Cause.** Only that node was asked who the masters are.
- **Fix.** Each master is asked too, at the start and at the end, and all must name the same owner for each slot.
- **Test.** `TestAnOldMasterThatIsBackIsNotBelieved` in `internal/tools/importer`.
- **Cost.** Two more requests to each master, twice. A run fails while the news of a failover is still spreading.
