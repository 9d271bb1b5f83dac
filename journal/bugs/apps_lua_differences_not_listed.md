# Four more differences from Redis's Lua that the manual does not list

Scripts: `apps_lua_differences_not_listed`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** Scripts that give other results than in Valkey 9.1, in ways that docs/scripts.md does not list. Control:
  smaller forms of them.
- **Cause.** By reading: There is no `redis.acl_check_cmd`. gopher-lua has 200 registers where Lua has 250, and `maxNesting`
  counts each `elseif`. The logarithm is [fixed](scripts_powers_differ.md).
- **Fix.** None has been tried yet. The manual now lists the three.
- **Test.** `test/known/apps_lua_differences_not_listed.py`, which is expected to fail.
