# Refused keys were forgotten after half as many writes

Script: `redis_refused_keys_forgotten_sooner`. **Fixed.**

- **Found by** a tester of [the fix for commands that name no key](redis_read_passes_refused_erasure.md), before its release.
- **How it showed.** Behind 3,000 refused SETs, half of the GETs of their keys were served.
- **Cause.** Each write's mark on its slot counted toward the limit on [refused keys](redis_read_passes_refused_write.md).
- **Fix.** It does not count. [Beyond the limit](redis_read_passes_many_refused_writes.md), a filter keeps the keys.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
