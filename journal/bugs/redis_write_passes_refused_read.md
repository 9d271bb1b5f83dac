# A pipelined read showed the write behind it

Script: `redis_write_passes_refused_read`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** redis-py pipelined `GET k; INCR k` as the chain's tail died. The GET got TRYAGAIN, the INCR ran, and redis-py sent the GET again by itself.
- **Cause.** Only a write's refusal went to the writes behind it.
- **Fix.** A read's goes to the writes in its lane too. [Another fix](redis_write_passes_read_behind_large.md) added those that are yet to be parsed.
- **Test.** `TestNoWritePassesAReadThatIsRefused` in `internal/server`.
- **Cost.** Those writes get TRYAGAIN where they would have waited for the failover.
