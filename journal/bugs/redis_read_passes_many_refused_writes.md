# Reads behind thousands of refused writes missed them

Script: `redis_read_passes_many_refused_writes`. **Fixed.**

- **Found by** a tester of [the fix for commands that name no key](redis_refused_keys_forgotten_sooner.md). `96b4ed3` has it too.
- **How it showed.** Behind more than about 4,000 refused SETs in one unbroken pipeline, the GETs of their keys were served.
- **Cause.** A connection forgot its refused keys once they took 256 KiB.
- **Fix.** It then keeps their slots, and refuses every read there as it would one of those keys. A key that is refused again counts once.
- **Test.** `TestNoReadMissesARefusedWriteBehindMoreKeysThanAreKept` in `internal/server`.
- **Cost.** A connection with that many refused keys also loses its reads of other keys on those slots, until its input pauses, or five seconds after the slot's last refusal.
  It keeps up to one entry for each slot, which is about 1.5 MB in all.
