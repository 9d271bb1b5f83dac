# A write far down a pipeline passed a refused read

Script: `redis_write_passes_read_in_long_pipeline`. **Fixed.**

- **Found by** a tester of `74c8987`.
- **How it showed.** Of `GET k`, 30,000 other reads and `INCR k`, the first got TRYAGAIN, and its retry showed the INCR.
- **Cause.** What lay in the socket while the node worked counted as having come later.
- **Fix.** After a read that may have filled the buffer, no time counts until the socket is found empty.
- **Cost.** Such a write gets TRYAGAIN too.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
