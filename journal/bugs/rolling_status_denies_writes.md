# Status denied that a working chain took writes

Scripts: `rolling_status_denies_writes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on upgrades.
- **How it showed.** With a head cut off from the managers alone, status exited with 4 and an alert paged, though no write failed.
- **Cause.** No word from the head counted as not writable.
- **Fix.** A whole chain counts as writable once its head has been unheard for two leases, and every other member reports that it still answers.
- **Test.** `TestAChainWhoseHeadOnlyTheManagersMissTakesWrites` in `internal/protocol/plan`.
- **Cost.** Status cannot see such a head's disk hang until a chain-mate complains.
