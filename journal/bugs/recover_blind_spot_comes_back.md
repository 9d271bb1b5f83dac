# A whole restore silently brings back a blind spot that `picket chain trust-ids` had removed, and new transfers are refused for good

Scripts: `recover_blind_spot_comes_back`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** Promise (docs/backup.md): a backup is "the whole cluster at one instant", and `trust-ids` "removes every
  blind spot"; only "until then" do they follow their slots through backups. A restore that leaves one prints it. Steps: a lost
  chain is restored with --partial. As the manual says, a new archive is started, and `trust-ids` is run. Transfers work again.
  After the next cuts, the archive is restored into a new cluster with another number of chains (any number will do if the old one
  has ever split). Expected: a new transfer is DONE, as it was at the cut. What comes: the restore exits 0 and says nothing, and
  the transfer gets IDEXPIRED. --control: `trust-ids` is run before the archive starts.
- **Cause.** By reading: `mergeShared` (internal/command/install.go) takes a blind spot's Put, and drops its Delete.
- **Fix.** None has been tried yet.
- **Test.** `test/known/recover_blind_spot_comes_back.py`, which is expected to fail.
