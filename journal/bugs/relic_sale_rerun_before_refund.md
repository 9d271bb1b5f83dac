# A restore breaks a pending sale that had waited for a refund, and the sword exists twice

Scripts: `relic_sale_rerun_before_refund`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on restores and sales.
- **Promise.** K23: transfers up to the restored time "are finished, once". The new rule B11 allows the listing, but `docs/run/backup.md` does not.
- **How it showed.** One chain was lost. At the archive's end, a sale within it waited for a sword that another pending transfer held; then it was done, with a royalty for another chain.
  After the restore it says `DONE`, buyer and seller both have the sword, and the seller has no pay. It is listed as an undone away half, so it is not silent.
- **Cause.** `e2283dfd`. `rehearse` and `rerunAwayHalves` (`backup/sales.go`) come before every settlement, though the restore knows of the refund and pays it a moment later.
  By the code, goods that a pending transfer brings the seller are missed likewise; that was not run.
- **Runs.** Broken in 2 of 2 at `c2a84de0`, and the control holds. `07516e4a` ends the sale whole, so the change caused it.
- **Fix.** The rehearsal now settles too, and tries each failed half again until no settlement is left. The restore repeats its steps in that order.
- **Test.** `TestASaleRunsAgainAfterTheRefundThatItWaitedFor` in `internal/tools/backup`.
- **Cost.** The rehearsal also copies the outbox and the escrow. If n pending sales all fail, it makes about n²/2 tries, in the command's memory.
