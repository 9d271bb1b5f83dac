# After `CONFIG RESETSTAT`, a follower deleted the evicted keys that it had stopped for

Scripts: `crate_resetstat_hides_evictions`. **Fixed.**

- **Found by** a new tester of the fix that tightened the import's evidence (`1a867547`).
- **How it showed.** Redis evicted 200 wallets, and the import stopped. After `CONFIG RESETSTAT`, the same command deleted all 200 in Picket, said `safe to switch`, and exited with 0.
- **Cause.** `history.continues` compared `evicted_keys` with the saved count, and a reset puts it back to 0. Neither the refusal nor the higher count was saved in `--dir`. The seal that shows a reset was not consulted for evictions.
- **Runs.** Broken in 2 of 2, and on `1a867547^`. The control held. `07516e4a` follows evictions as deletions by design, so the script does not apply to it.
- **Fix.** The count is saved with the reset from which it runs, and with whether the server may evict. Counts from different resets prove nothing, unless the policy was `noeviction` at both looks and no eviction was seen. Every read now checks the count, where before only those of a server that could evict at first did.
- **Test.** `TestAResetHidesNoEviction` and `TestAResetThatCanHideNothingStopsNoFollower` in `internal/tools/importer`.
- **Cost.** Under a writer, a reset of a Redis with an evicting policy needs `--same-source`. Each batch of reads has one more `INFO stats`.
