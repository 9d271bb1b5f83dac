# A restore did not miss a chain that had come and gone, and a gift paid twice

Scripts: `recover_gone_chain_hides_transfers`, also with `--feed`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** After a backup, a split made a chain, which took a transfer, was merged away, and went. `restore --chain` of the giver's chain listed nothing and exited with 0, and a repeat paid again.
- **Cause.** Status left out the chains that had gone, so the restore could not tell one from a chain that never had slots.
- **Fix.** Status has `gone_chains`, with each one's last slots and epoch. The list is incomplete unless the archive reaches that chain's merge, so the restore needs `--partial`, and its last slots become a blind spot. A new backup marks the chains that had gone before it. For an older one, the epoch of the slots' owner at the cut tells. A first idea, to compare the time at which the chain went with the backup's, would have trusted two clocks.
- **Test.** `TestARestoreMissesAChainThatHasComeAndGoneSinceTheBackup` in `internal/tools/backup`.
- **Cost.** Such a restore now needs `--partial`. It may read the files of the slots' owner once more. One optional field in status; managers of `07516e4a` do not give it, so upgrade them first.
