# A TRANSFER moved its goods and was answered TRYAGAIN

Script: `record_transfer_tryagain`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on record.
- **How it showed.** With no fault, a pipeline had a TRANSFER, a write, and a read whose reply outgrew its room. OUTCOME then said DONE.
- **Cause.** A waiting transfer runs twice. When the second run spent the head's budget it had no reply, so the call forgot that it had run, obeyed its lane's fence, and was reported as having had no effect.
- **Fix.** A call never forgets within an attempt that it has run. And one place, `caller.awaitOutcome`, lets an attempt that has taken goods end only in the outcome or in INDOUBT.
- **Test.** `TestATransferThatHasRunIsNeverTakenBack` in `internal/server/pipeline`, and `TestATransferThatTookGoodsEndsInItsOutcomeOrInDoubt` in `internal/node/courier`.
- **Cost.** None.
