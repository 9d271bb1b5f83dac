# Forwarded reads of over 64 KiB waited for a troubled chain one after another

**Fixed.** `f56a865f` caused it, so no release has it.

- **Found by** a tester of that commit.
- **How it showed.** A pipeline had ten reads of a chain that was down, and then one of a sound chain. With 70 KB of script, library or
  EXEC in each, the last reply took 13 s. The promise is 1.5 s.
- **Cause.** To pay for the link's copy of the code, `getShares` gave such a read as much room as its words. That made it large, and a
  large call starts only as its connection's first. So each read began its 1.3 s of patience when the one before it had ended.
- **Fix.** That room is gone, since [the link makes no copy](lathe_forwarded_callers_copy_library.md). The reply takes 1.3 s in all three forms.
- **Cost.** None.
- **Test.** `TestForwardedReadsWithMuchCodeWaitTogetherAndTakeNoRelays` in `internal/server`.
