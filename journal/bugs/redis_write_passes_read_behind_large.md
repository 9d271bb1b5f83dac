# A write that was left unread passed a refused read

Script: `redis_write_passes_read_behind_large`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** redis-py pipelined `GET k`, a large `HGETALL` and `INCR k` as the tail paused. The GET, which it sent again by itself, showed the INCR.
- **Cause.** The large reply stopped the parsing, and a read's refusal went only to the writes that had been parsed.
- **Fix.** It goes to all that have arrived. What the node reads while it catches up with a connection counts as having arrived when it stopped reading (`inputClock`).
- **Cost.** On a connection that the node holds back, a refusal lasts until it has caught up or the first refused write comes again, and for five seconds at most.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
