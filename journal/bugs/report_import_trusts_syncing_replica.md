# `safe` beside a promoted replica that had awaited its copy

Script: `report_import_trusts_syncing_replica`. **Fixed.**

- **Found by** checking the import against what Redis reports, on `e1856781`.
- **How it showed.** A replica that awaited a full copy was cut off and promoted. The import exited with 0, and 200 of 200 wallets lacked a purchase.
- **Cause.** Redis lists such a replica with `lag=0`, which passed for a fresh acknowledgement.
- **Fix.** A replica's silence or lag proves nothing now. `safe` needs [a fence](../import-runs.md#the-fence), set through the clients' own address.
- **Test.** `TestOnlyAFenceOnEveryMasterIsSafe`, `TestASourcesEverydaySettingIsNoFence` and `TestAReplicaThatIsPromotedEndsTheRun` in `internal/tools/importer`.
