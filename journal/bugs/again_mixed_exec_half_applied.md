# Amid a rolling upgrade, an oversized EXEC was half applied

Scripts: `again_mixed_exec_half_applied`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](tenants_item4_paid_order_too_large.md), which had caused it. No
  release had it.
- **How it showed.** A `DECRBY` ran, while the 20 `FCALL`s behind it failed for their size.
- **Cause.** An upgraded node sent any such EXEC on without its libraries, and relied on a check that an older head lacks.
- **Fix.** It sends on only an EXEC of TXNs that each call a function, which can change nothing without code.
- **Test.** `TestAnOversizedExecIsSentOnOnlyIfItCanChangeNothing` in `internal/command`.
- **Cost.** A paid TXN that is repeated beside other commands gets the EXEC's error, which speaks of that attempt only.
