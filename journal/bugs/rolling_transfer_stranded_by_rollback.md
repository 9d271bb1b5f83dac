# A roll-back stranded a transfer that had asked for MEMORY USAGE

Scripts: `rolling_transfer_stranded_by_rollback`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `rolling`.
- **How it showed.** At format 8 a TRANSFER with `REQUIRE ... MEMORY USAGE` took the giver's coins. After a roll-back to f1a3a4a
  it stayed pending.
- **Cause.** That command's `spec` named no format, so it was let into an outbox that the older release must parse.
- **Fix.** It names format 9.
- **Test.** `TestATransferThatAsksForMemoryUsageWaitsForFormatNine`, and `TestEveryLaterCommandNamesItsFormat` for the same
  mistake in any other command, of which there was none. Both are in `internal/command`.
- **Cost.** None.
