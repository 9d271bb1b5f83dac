# A TRANSFER got TRYAGAIN though the write behind it had run

No script. **Fixed.**

- **Found by** a developer, in reading the code. Only a unit test has shown it.
- **How it showed.** A repeated TRANSFER changes nothing. As the head lost its lease it got TRYAGAIN, and the write behind it OK, where the documents promise INDOUBT.
- **Cause.** [That rule](redis_noop_write_refused_loses_next.md) left transfers out, from the time when [they kept no order](redis_transfer_passes_refused_write.md).
- **Fix.** It covers them.
- **Cost.** A few TRYAGAINs become INDOUBT. Either way the transfer is sent again with its ID.
- **Since then.** A command that a write has passed gets `UNAVAILABLE` in place of `INDOUBT`, since [no library sends that again](../refusals.md) either.
- **Test.** `TestATransferThatAWriteHasPassedIsNotRunAgain` in `internal/server`.
