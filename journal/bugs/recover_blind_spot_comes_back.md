# A whole restore brought back a blind spot that `trust-ids` had removed

Scripts: `recover_blind_spot_comes_back`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** After a restore of an archive into other chains, new transfers got `IDEXPIRED` for good.
- **Cause.** `mergeShared` took a blind spot's row, and dropped its removal.
- **Fix.** It takes the removal too, and works out for itself whether the chain has any blind spot left. A move that is under way during `trust-ids` gains the same.
- **Test.** `TestABlindSpotThatHasEndedIsNotInstalled` in `internal/command`.
- **Cost.** None. A cluster that has got one back needs `picket chain trust-ids` again.
