# After `restore --chain`, a sale was refused although its royalty stayed paid

Scripts: `recover_sale_refused_royalty_paid`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** A sale's away half was waiting at the archive's end, and was done later. After the restore `OUTCOME` said `REFUSED`, and the buyer had still paid a payee in another chain.
- **Cause.** The restore took each part for a transfer of its own. It ran the away half again on older keys, though a payee had followed the first verdict.
- **Fix.** A payee's outcome binds the away half (B11; `backup/sales.go`). A refusal refunds it. After `DONE`, the command rehearses it on a copy of its keys.
  If that works, it runs again before the chain opens, and needs no line. Otherwise the home settles it as done, and it is listed as an undone away half, also by `--check`.
  That also covers a home whose slot came to the chain after the cut, and an away half in a second lost chain; those two cases have no test.
- **Test.** `TestASaleThatHasPaidAPayeeStaysDone` and `TestARestoreFinishesASaleWhoseVerdictOnlyAPayeeHas` in `internal/tools/backup`.
- **Cost.** The chain's files are read once more if there is such a sale.
