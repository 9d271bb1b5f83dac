# An EXEC was half applied if its script built a command of over 4 MiB

**Fixed.**

- **Found by** a tester of [the fix for the other limits](audit_exec_half_applied_at_other_limits.md). `07516e4a` has it too.
- **How it showed.** MULTI, DECR, a script that stores 5 MB, EXEC: the wallet paid, and nothing was stored. `redis.pcall` caught the
  limit. An `unpack` of 20,000 values half applied an EXEC too.
- **Cause.** `machine.send` checks the size before the host sees the command, and gave a plain error. Of Lua's words for a full
  stack, only two counted as limits.
- **Fix.** The size halts the script with a `Limit`. Too many values from `unpack`, `string.byte`, `cmsgpack` or `struct` count as
  a stack overflow does: a script may catch them, and otherwise they abort the EXEC.
- **Test.** `TestAnExecOverALimitOfSizeOrDepthAppliesNothing`, in `internal/command`.
- **Cost.** A script that caught the size with `redis.pcall` now fails whole, as the manual says.
