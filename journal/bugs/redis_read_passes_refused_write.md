# A pipelined read missed the write before it

Script: `redis_read_passes_refused_write`. **Open.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** redis-py pipelined `SET k new; GET k` just before a short chain took writes again, and returned OK and the old value.
- **Cause.** The SET gets TRYAGAIN, the GET is served, and redis-py sends only the SET again. Each reply is true of its own attempt.
- **Fix.** None yet, and none has been tried. The reads behind a refused write could be refused too, in `refuseBehind`, if they name one of its keys.
  But on a connection that many callers share, such a read may be another caller's, and promise 4 says that reads of clean keys go on.
- **Test.** `test/known/redis_read_passes_refused_write.py`.
- **Cost.** None.
