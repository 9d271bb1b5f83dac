# A chain that is lost just after a merge goes back to the last cut in all its slots, although the archive has its own slots' later writes

Scripts: `recover_merge_drops_own_recent`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** Promise (docs/backup.md): "The chain comes back as far as the archive goes. With a running archive, that is
  about a second before the loss." The limit that is given is only for "slots that the lost chain has gained since the cut".
  Steps: an archive runs. After its cut, Ann in chain 0 buys 500 coins, and Eve in chain 0 is erased. A round of recent changes
  stores both. Chain 1 is merged into chain 0, which loses its disks before the next round (--recent-every=6s only widens that
  second). Expected: Ann has her coins, and Eve stays erased. What comes: the purchase is gone, and Eve is back. The printed time
  is that of the cut. --control: no merge.
- **Cause.** By reading: `investigate` (lost.go) discards all of `s.recent` if the chain is `scattered`.
- **Fix.** None has been tried yet.
- **Test.** `test/known/recover_merge_drops_own_recent.py`, which is expected to fail.
