# An archive dropped a live chain, and every check passed

Script: `winch_archive_forgets_live_chain`. **Fixed.** It lost data in the archive, and none in the cluster.

- **Found by** a tester of the operator's tools, on `a864a0e2`, in three runs of three.
- **How it showed.** The managers came back on disks from before a split, and were rebuilt. From that chain's next move on the archive stored cuts again.
  `restore --check` said "sound", and `restore` exited with 0 and lacked 100 of 400 wallets.
- **Cause.** A chain that a leader does not list was taken for one that has been merged away, and an empty snapshot took the place of its files. Nothing recorded that guess.
  When the chain was listed again it was followed from where it had been left, and its next move made the layout whole.
- **Fix.** The follower records that it has dropped the chain, and takes a new snapshot if that comes back. An archive that starts again reads the same fact from its cuts.
  Every reader refuses a cut that gives slots to a dropped chain, so an archive that is already in this state fails `--check`, and its next cut mends it.
  Not dropping a chain under an alarm would have mended this script alone: a rebuild that misses a chain raises none.
- **Test.** `TestAChainThatSeemedGoneGetsANewSnapshot` and `TestACutThatGivesSlotsToADroppedChainIsRefused`, both seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** One more snapshot of such a chain. The cuts that had been stored without its rows stay incomplete.
