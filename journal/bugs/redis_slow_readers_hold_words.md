# Forty slow readers held up every request of over 256 words

Script: `redis_slow_readers_hold_words`. **Fixed.**

- **Found by** independent testing of the fix, before it landed.
- **How it showed.** Beside forty MGETs of 16,000 keys that were read slowly, an HSET of 150 fields had no reply in 30 s.
- **Cause.** The first [fix for many connections](security_many_connections_memory.md) had all such requests claim from one part of the budget, which a stream keeps until it ends.
- **Fix.** With few connections they claim nothing, as before. With many, there is a part for each of three lengths, so a request waits only for others of about its own.
- **Test.** `TestRequestsOfSomeWordsTakeTurns` in `internal/server`.
- **Cost.** 32 MiB more in the budget.
