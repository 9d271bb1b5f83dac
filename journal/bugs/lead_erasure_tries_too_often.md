# A waiting erasure went through the outbox fifty times

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** A `TAGERASE` that [waits for a transfer](redis_erase_reorders_pipeline.md) ran again every 10 ms for half a second, under the head's lock.
- **Cause.** Each try lists the outbox up to the tag's transfer. It is long just when the wait is, while a chain is down.
- **Fix.** The pauses double, which leaves eight tries. The replies behind it on its connection still wait, since they come in order, and the wait is what keeps a pipeline's writes from passing it.
- **Test.** `TestAWaitingErasureIsTriedOnlyAFewTimes` in `internal/server`.
- **Cost.** An erasure may wait up to twice as long as its transfer takes.
