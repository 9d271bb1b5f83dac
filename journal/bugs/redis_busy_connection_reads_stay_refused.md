# A busy connection's reads of one key were refused for good

Script: `redis_busy_connection_reads_stay_refused`. **Fixed.**

- **Found by** a tester of [the fix that caused it](redis_read_in_socket_passes_refused_write.md). No release had it.
- **How it showed.** One write got TRYAGAIN on a connection whose socket was never empty. Long after its retry had got OK, every read of that key still got the old error.
- **Cause.** The keys of refused writes were forgotten only when the node caught up with the connection.
- **Fix.** Each is also forgotten after five seconds, and when a write of it is let through.
- **Cost.** A read that is over five seconds down its pipeline [can miss the write](redis_read_passes_refused_write.md).
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
