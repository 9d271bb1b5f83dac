# Status calls a chain writable that waits for a hung disk

Script: `ops_status_misses_hung_chain`. **Open.**

- **Found by** the recorded check.
- **How it showed.** With `--min-replicas=5` and one member's disk frozen, no write got through for 20 s. Status named a quarantined node, and exited with 3 in place of 4.
- **Cause.** A chain counts as writable on its head's word, which stays true while its view is open and nothing commits.
- **Fix.** None has been tried yet. The diagnosis could ask whether a member that cannot be removed has a hung disk.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
