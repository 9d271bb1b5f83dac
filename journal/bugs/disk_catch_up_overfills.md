# Catching up by entries ignored the reserve

Scripts: `disk_catch_up_overfills`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** A node at its reserve was restarted, filled its disk within a second, and could not start again.
- **Cause.** Only a snapshot asked whether there was room.
- **Fix.** A learner fetches nothing while half of its reserve is gone.
- **Test.** `TestScenarios/space` in `internal/chain`.
- **Cost.** That node stays out of its chains until it has room.
