# One request of very many words held up every other of over 1,024

Script: `redis_many_words_block_others`. **Fixed.**

- **Found by** independent testing of that fix, before it was released.
- **How it showed.** Beside one slow reader of an HMGET of 270,000 fields, a small HMGET on another chain waited 15 s.
- **Cause.** In the first fix of `security_many_words_memory`, one request could claim all of the new part of the budget, which ordinary requests needed too.
- **Fix.** Only requests of over 16,384 words claim any, and none more than a quarter.
- **Test.** `TestRequestsOfManyWordsTakeTurns` in `internal/server`.
- **Cost.** Four slow readers of such requests still hold up a fifth.
