# Reads of a paused chain took all the memory for relays

**Fixed.** `f56a865f` caused it, so no release has it.

- **Found by** a tester of that commit.
- **How it showed.** 100 clients read a paused chain by EXECs of ten EVALSHA_ROs of 250 KB. Another connection's GET of 200 KB, of a
  sound chain, waited 2 s.
- **Cause.** Each such read claimed its words' size from `Budget.Relays`, which all chains share, and kept it while its chain was silent.
- **Fix.** It claims nothing, since [the link makes no copy](lathe_forwarded_callers_copy_library.md). The GET takes 0.01 s.
- **Cost.** None.
- **Test.** `TestForwardedReadsWithMuchCodeWaitTogetherAndTakeNoRelays` in `internal/server`.
