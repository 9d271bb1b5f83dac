# The attempt that moved the goods was answered IDEXPIRED

Scripts: `record_transfer_idexpired`, `economy_transfer_applied_but_idexpired`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on record.
- **How it showed.** The horizon passed a transfer's UUIDv7 between its take and its settlement.
- **Cause.** The reply came from a second run of the request, which begins with the horizon, and replaced the first whatever it said.
- **Fix.** The second run's reply counts only if it is the transfer's outcome. Otherwise the caller gets INDOUBT.
- **Test.** `TestATransferThatTookGoodsEndsInItsOutcomeOrInDoubt` in `internal/node/courier`.
- **Cost.** Such a caller does not learn the outcome, as OUTCOME cannot tell it either.
