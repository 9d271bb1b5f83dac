# A node with half of its reserve gone never rejoined after a restart

Scripts: `disk_exhausted_never_rejoins`, `disk_exhausted_misses_many`, `disk_exhausted_takes_entry_per_chain`, `disk_exhausted_counts_no_purchase`. **Fixed.**

- **Found by** independent testing of the fix for `disk_catch_up_overfills`, before it was released.
- **How it showed.** It never got the deletes that would have freed its disk, and its chains went on without it. With the first amendments it filled its disk again: by one large entry for each chain, and by purchases that also removed something.
- **Cause.** That fix let such a learner fetch nothing. Its first amendment counted what a DEL writes beside as new data.
- **Fix.** Only new data counts against the little that it may take in, and it takes no entry that passes that. Below an eighth of the reserve every byte counts, so the disk decides and not a guess.
- **Test.** `TestDeletesUseUpNoneOfAnExhaustedLearnersRoom` and `TestScenarios/space` in `internal/protocol/chain`, and `TestANearlyFullDiskRefusesOnlyNewData` in `test`.
- **Cost.** A node that has missed much new data stays out until its disk is given room, even if deletes follow that data. So does one below an eighth of its reserve that has missed many deletes.
