# A plain import from a replica exited with 0 though its master had evicted keys

Scripts: `crate_replica_hides_evictions`. **Fixed.**

- **Found by** a new tester of the fix that tightened the import's evidence (`1a867547`).
- **How it showed.** With no writer, a slow reader made the master evict amid the import. Picket lacked about 4,900 of 5,000 wallets, the list was empty, and the exit code was 0. The output said only that about 900 had "expired or were deleted".
- **Cause.** A replica gets each eviction as a `DEL`, and its own `evicted_keys` stays 0. `1a867547` stopped counting a read-only replica's writes, and `awaitMaster` took only the master's write commands, of which an eviction is none.
- **Runs.** Broken in 2 of 2. The control held. `1a867547^` exits with 1, so **that fix caused it**. `07516e4a` has it too.
- **Fix.** A replica's lineage ends with its master, which is then held to the same checks: at the end of a run, and at the start of the next.
- **Test.** `TestAReplicaHidesNoEvictionOfItsMaster` in `internal/tools/importer`.
- **Cost.** None.
