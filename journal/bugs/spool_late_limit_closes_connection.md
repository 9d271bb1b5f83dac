# A size limit late in a large EXEC that only read closed the connection

**Fixed.** It was never released.

- **Found by** a tester of [the fix for limits in an EXEC](audit_exec_half_applied_at_other_limits.md).
- **How it showed.** MULTI, an MGET of 1.5 MB, a ZUNION of over 4 MiB, EXEC: the connection closed, with no error.
- **Cause.** The limits of gathering and of LCS had come to abort any EXEC, which tore a reply that was partly sent.
- **Fix.** In an EXEC that only reads they are the command's own error again, as in `07516e4a`. It costs nothing.
- **What is left** (by reading). A script that goes over a limit late in such a reply still closes the connection.
- **Test.** `TestASizeLimitDoesNotTearTheReplyOfAnExecThatOnlyReads`, in `internal/command`.
