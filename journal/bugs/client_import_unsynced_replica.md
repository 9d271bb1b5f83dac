# After a failover of Redis, the same import read an empty replica and exited with 0

Script: `client_import_unsynced_replica`. **Fixed.**

- **Found by** trying a failover amid an import.
- **How it showed.** The old master came back empty, as a replica. The next run said "Imported 0 keys", and Picket had 951 of 30,000.
- **Cause.** A replica answers before it has its copy, and nothing looked at the source's role.
- **Fix.** A replica whose link to its master is down is refused, at the start and at the end. If it changes its master or its role meanwhile, the next run reads everything again.
  Outside [a cluster](client_import_cluster_failover.md), a server that is empty and calls itself a master answers just as an empty Redis does, and is believed.
- **Test.** `TestAReplicaIsReadOnlyOnceItHasItsCopy` in `internal/tools/importer`.
- **Cost.** A replica whose master is gone for good must be promoted before it can be read. An unfinished import that an earlier release began from a replica starts over.
