# Status calls a chain writable that waits for a hung disk

Script: `ops_status_misses_hung_chain`. **Fixed.**

- **Found by** the recorded check.
- **How it showed.** With `--min-replicas=5` and one member's disk frozen, no write got through for 20 s. Status named a quarantined node, and exited with 3 in place of 4.
- **Cause.** A chain counts as writable on its head's word, which stays true while its view is open and nothing commits.
- **Fix.** A chain with a member whose disk hangs is down and not writable, and status names that member. That takes the 5 s or more after which a disk counts as hung (M6).
- **Test.** `TestAChainThatWaitsForAHungDiskIsNotWritable`, and the last story of `testdata/slow`, in `internal/protocol/plan`.
- **Cost.** None.
