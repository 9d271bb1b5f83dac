# An EXEC was half applied at limits of size and depth

**Fixed.**

- **Found by** a tester, who checked each documented limit inside a MULTI.
- **How it showed.** MULTI, DECRBY, a script that grants an item, EXEC: the wallet paid and got nothing, if the script had too many tokens,
  functions, constants, nested calls or pcalls, or made a value over 1 MiB or a field over 1 KiB.
- **Cause.** `isLimit` did not know those errors, so the EXEC took them for one command's own. A plain APPEND, SETRANGE, XADD, LCS or random pick
  over its limit had the same fault.
- **Fix.** They are limits now. No `pcall` catches those of size. A stack overflow can still be caught, as in Lua, and aborts the EXEC if it is not.
  The interpreter's limits are known by their words, since gopher-lua gives them no type. A script that forges those aborts only its own EXEC.
- **Test.** `TestAnExecOverALimitOfSizeOrDepthAppliesNothing`, in internal/command.
- **Cost.** A script that caught a size error with `pcall` now fails whole, as the manual says. Only the head runs requests, so no format changes.
