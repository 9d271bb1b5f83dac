# An EXEC was half applied at the depth limits of cjson and of patterns

Scripts: `spool_exec_half_applied_at_lua_limits`. **Fixed.**

- **Found by** a tester of [the fix for limits in an EXEC](audit_exec_half_applied_at_other_limits.md). `07516e4a` has it too.
- **How it showed.** MULTI, DECRBY, a script that grants an item and meets such a limit, EXEC: the wallet paid, and got nothing.
- **Cause.** `describe` knew the interpreter's limits by their words, and lacked these. A script's own error that ended in
  "stack overflow" was taken for one, and a limit that a script caught and returned as an error was not.
- **Fix.** The machine records an overflow where it is met, and a run that fails after one gives `script.Overflow`, whatever its words.
  That also covers captures, sparse arrays and chains of `__index`. The compiler's limits have a type too, and `disarmed` keeps the type.
  gopher-lua's own two overflows have only words, which are now read only if no script can have chosen them.
- **Not chosen.** Limits that no `pcall` catches: `pcall(cjson.decode, input)` is how scripts check their input.
- **Test.** `TestAnExecOverALimitOfSizeOrDepthAppliesNothing` and `TestOnlyALimitThatEndsAScriptAbortsItsExec`, in `internal/command`.
- **Cost.** A script that catches a limit, and later fails for a reason of its own, aborts an EXEC that writes. Only the head runs
  requests, so no format changes.
