# A refused LCS still closed the connection of an EXEC that only reads

**Fixed.** `07516e4a` has it too.

- **Found by** a tester of [the first fix](spool_late_limit_closes_connection.md).
- **How it showed.** MULTI, an MGET of 1.6 MB, an LCS over its limit, SINTER, EXEC: the connection closed with no error.
  With no MGET, the EXEC was said to visit a million members.
- **Cause.** `lcs` charged the work that it had just refused, so the next command that visited anything went over the request's limit.
- **Fix.** An LCS that has failed charges nothing. It has no cost.
- **Test.** `TestASizeLimitDoesNotTearTheReplyOfAnExecThatOnlyReads` in `internal/command`, which now has that SINTER.
