# Reads behind thousands of refused writes missed them

Script: `redis_read_passes_many_refused_writes`. **Fixed.**

- **Found by** a tester of [the fix for commands that name no key](redis_refused_keys_forgotten_sooner.md). `96b4ed3` has it too.
- **How it showed.** Behind more than about 4,000 refused SETs in one unbroken pipeline, the GETs of their keys were served.
- **Cause.** A connection forgot its refused keys once they took 256 KiB.
- **Fix.** It then keeps them in a Bloom filter, which forgets none for five seconds. A key that is refused again counts once.
- **Cost.** Such a connection takes up to 1 MiB more, and up to 1.5 MB for its slots. Until its input pauses, it may refuse a read of such a key for longer than five seconds, or after a write of it is let through.
  It also refuses [some reads of other keys](redis_busy_outage_stops_clean_reads.md) on their slots.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
