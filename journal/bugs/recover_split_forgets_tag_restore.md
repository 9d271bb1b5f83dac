# After a split, `restore --chain` lists as new a transfer that `restore --tag` has listed already, so it is put right twice

Scripts: `recover_split_forgets_tag_restore`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** Promise (docs/backup.md, restoring a lost chain, step 6): compensate "unless you did so after a --tag
  restore. Lines that may be such repeats say LOOK AGAIN." Steps: after a backup, Ann gives Bob 300 coins within one chain. Ann is
  restored with --tag, which lists the gift, and the operator takes the 300 back from Bob. The chain is split between the two.
  Ann's chain loses its disks, and is restored. Expected: the line says LOOK AGAIN. What comes: a plain "its home half is undone",
  although the coins add up. --control: the split comes before Ann's restore.
- **Cause.** By reading: `tagHistory.report` (internal/backup/reported.go) reports nothing if both halves are in one chain, and no
  report moves with the traces.
- **Fix.** None has been tried yet.
- **Test.** `test/known/recover_split_forgets_tag_restore.py`, which is expected to fail.
