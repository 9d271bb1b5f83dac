# Catching up by entries ignored the reserve

Scripts: `disk_catch_up_overfills`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** A node at its reserve was restarted, filled its disk within a second, and could not start again.
- **Cause.** Only a snapshot asked whether there was room.
- **Fix.** While half of its reserve is gone, a learner takes in at most 32 KiB of new data, and the deletes before that. Below an eighth, deletes count too. Our first fix let them fetch nothing, and `TestANearlyFullDiskRefusesOnlyNewData` showed that such a node could then not rejoin after a plain restart.
- **Test.** `TestScenarios/space` in `internal/protocol/chain`.
- **Cost.** A node that has missed more stays out of its chains until it has room.
