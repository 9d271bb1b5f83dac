# Four more differences from Redis's Lua that the manual did not list

Scripts: `apps_lua_differences_not_listed`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** A call with 230 arguments, a chain of 460 `elseif`s and `redis.acl_check_cmd` failed. A logarithm differed.
- **Cause.** gopher-lua has 200 registers where Lua has 250, and `maxNesting` counted each `elseif`. The function was missing.
- **Fix.** `script/long.go` passes a list of over 100 values through a chain of calls, 16 at a time. It cuts a chain of `elseif`s into
  pieces of 32 that follow each other. `acl_check_cmd` asks the check that `redis.call` makes. The logarithm has
  [its own file](scripts_powers_differ.md).
- **Not chosen.** Not counting the `elseif`s: the compiler searches each level for each variable, so its time would be quadratic.
- **Test.** `TestLongListsRunAsInRedis` and `TestLongChainsOfElseifRunAsInRedis` in `internal/command/script`, and
  `TestAScriptCanAskWhatItsUserMayRun` in `internal/command`.
- **Cost.** Each value of such a list counts 16 bytes of the run's memory. Shorter lists and chains compile as before.
- **Left.** A function's locals and the values of one shorter list still share 200 registers. `acl_check_cmd` raises an error for
  a command that no script can run.
