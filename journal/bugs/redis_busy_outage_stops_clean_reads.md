# A saturated connection lost its reads of clean keys for a whole outage

Script: `redis_busy_outage_stops_clean_reads`. **Fixed.**

- **Found by** a tester of [the fix for thousands of refused writes](redis_read_passes_many_refused_writes.md), before its release.
- **How it showed.** A connection kept sending TXNs to a chain that refused them. For 15 s, none of its reads of those players' other keys was served.
- **Cause.** Each TXN's receipt counted as a refused key, and beyond the limit the first fix refused every read on those keys' slots.
- **Fix.** A TXN's receipt does not count. Beyond the limit, a Bloom filter tells the refused keys from others.
- **Cost.** The filter takes some other keys for refused ones, and changes which every five seconds. By calculation that is one in 1,500 if a connection that never pauses has 20,000 different keys refused each second, and one in 20 at 100,000.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
