# Among thousands of connections, a write of 10 KB waited behind large uploads

Scripts: `redis_uploads_hold_small_writes`, `redis_hash_uploads_hold_middling`. **Partly fixed.**

- **Found by** independent testing of the fix, before it landed.
- **How it showed.** With 4,500 connections, of which 1,500 uploaded saves of 1 MB slowly, a SET of 10 KB took 15 s.
- **Cause.** The first [fix for many connections](security_many_connections_memory.md) had it claim an opening, and the uploads held them all while they queued.
- **Fix.** A connection may always hold 16 KiB, and a request that is known to be large takes no opening.
  Nor does one of many short words, if it will be large should the rest be like its first 16 KiB.

  What is left are uploads whose first 16 KiB are just like those of a middling request. The node must read on to tell them apart, and has the memory for a thousand at a time.
- **Test.** `TestThousandsOfConnectionsTakeTurnsAtUnfinishedRequests` in `internal/resp`. `test/known/redis_hash_uploads_hold_middling.py` shows what is left.
- **Cost.** Among thousands of connections, a request of 16 to 64 KiB whose long words come first waits its turn as a large one.
