# A second lost chain undid, without a word, the TXN that had put a transfer right

Scripts: `backup_second_loss_undoes_put_right`. **Fixed.**

- **Found by** reading the fix of [its mirror image](backup_second_loss_forgets_put_right.md).
- **How it showed.** A transfer's home was restored from before it, and the operator took the coins back on the other chain. Then that was restored from the same archive, which had the transfer but not the TXN. Nothing was listed, and the coins existed twice again.
  So it went with a transfer that `--erase` had ended, and that the operator had paid on the other chain.
- **Cause.** A restore listed again only those of which it undid the other half, and an ended one was not in the list that the first had left.
- **Fix.** It lists again each one that has a half on its chain, ended ones too.
- **Test.** `TestASecondLostChainListsWhatWasPutRightOnIt` and `TestATransferThatAnErasureEndedIsListedByItsOtherChain` in `internal/tools/backup`.
- **Cost.** Picket cannot tell which TXN put a transfer right, so the line also comes for one that needs nothing more.
