# An EXEC is half applied at the depth limits of cjson and of patterns

Scripts: `spool_exec_half_applied_at_lua_limits`. **Narrowed, and open.**

- **Found by** a tester of [the fix for limits in an EXEC](audit_exec_half_applied_at_other_limits.md). `07516e4a` has it too.
- **How it showed.** MULTI, DECRBY, a script that grants an item and meets such a limit, EXEC: the wallet paid, and got nothing.
- **Cause.** `describe` knows the interpreter's limits by their words, and lacks these. A script's own error that ends in
  "stack overflow" is taken for one.
- **Fix.** `unpack` and `string.byte` are [fixed](relay_exec_half_applied_over_4mib.md). The rest was not tried. The machine should
  record that it has raised a limit, in place of matching words.
- **Test.** `test/known/spool_exec_half_applied_at_lua_limits.py`, which is expected to fail.
