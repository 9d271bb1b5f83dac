# A pipelined read missed a refused write, if one of them named no key

Script: `redis_read_passes_refused_erasure`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** After redis-py's own retry, `TAGERASE; GET` gave the wallet, `SET; TAGEXPORT` lacked the write, and `TRANSFER; OUTCOME` gave DONE and nil. Each had arrived whole.
- **Cause.** A [read is refused behind a write](redis_read_passes_refused_write.md) by the keys that both name. A command on a whole tag names none, and a transfer does not name its receipt.
- **Fix.** The first now stands for all its slot's keys, and the receipt counts as the transfer's.
- **Cost.** Those reads get TRYAGAIN if they arrive together with such a write, also for another tag of the slot.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
