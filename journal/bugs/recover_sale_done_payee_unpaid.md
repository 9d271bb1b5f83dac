# After `restore --chain`, a sale said `DONE` while a payee was neither paid nor listed

Scripts: `recover_sale_done_payee_unpaid`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** A sale began after the backup and paid the seller in another chain. A further payee was in the lost chain, or had not been reached. Only the seller's part was listed.
- **Cause.** A delivery's entry said nothing of the sale's other parts, and neither did a trace.
- **Fix.** Each delivery of a sale logs the whole request, and each trace has the slots of all parts (B11). The restore lists every part that no chain has as `UNPAID`,
  with its steps, or with its slot if only a trace is left. `07516e4a` passes over both, so no new format is needed. Sales that a head of that release delivered have no such record.
- **Test.** `TestARestoreListsEveryPartOfALaterSale`, `TestATraceNamesTheOtherPartsOfItsSale` and `TestMoneyAddsUpAfterRandomMovesAndALoss` in `internal/tools/backup`.
- **Cost.** Each delivery of a transfer with further payees logs the request's bytes once more. Other transfers pay nothing. The home's key names are thereby in the payees' logs, until those age out or are purged.
