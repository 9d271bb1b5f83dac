# An import refused a clean heir, if a replica of the cluster had once been a master

Scripts: `sluice_plain_import_refuses_clean_heir`, `sluice_missed_replica_refuses_clean_heir`. **Fixed.** Nothing was lost.

- **Found by** a new tester of [the check for migrated keys](weir_failover_amid_scale_out_deletes_keys.md), which caused it.
- **How it showed.** After a clean failover between two plain runs, the second asked for `--same-source`. Planned failovers of one shard after another also stopped a running follower, in two runs of four on Redis 7.0.
- **Cause.** A process with no recorded counts is compared with zero, so a former master's `ADDSLOTS` looked new. A plain import recorded no replicas.
  A follower forgot any that one look missed, and a master that has just been demoted is listed neither as a master nor as a replica.
- **Fix.** Both record the replicas' counts with the same code, and keep each process's last known counts.
- **Why it opens no loss.** A process's counts only grow, and a reset shows. If they equal those of any earlier look, they have not changed since the last one; zero was only the earliest such look.
  New counts could hide a move that came after the masters were asked, so the masters are asked again before the counts are recorded.
- **Test.** `TestAPlainImportKnowsItsReplicasPast` and `TestALookKeepsTheCountsOfNodesThatItMisses` in `internal/tools/importer`.
- **Cost.** A plain import begins up to 0.6 s later if a replica is silent. The folder keeps about 100 bytes for each process that the cluster has had.
- **What is left.** A former master that no look has ever reached is still compared with zero.
