# One TXN of 160 different scripts held its chain for 15 s

Scripts: `elder_compiling_holds_chain`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](scripts_step_limit_depends_on_cache.md), which had caused it. No
  release had it.
- **How it showed.** Another player's write waited that long, and for 2 s in the release.
- **Cause.** Compiling no longer counted toward the steps, so only the request's 4 MiB bounded it.
- **Fix.** It has a count of its own, which ignores the cache: 640 KiB of different sources. The release allowed 610 KiB on a cold
  cache.
- **Test.** `TestOneRequestCompilesOnlySoMuch` in `internal/command`.
- **Cost.** A request with more than that, which worked only on a warm cache, is always refused.
