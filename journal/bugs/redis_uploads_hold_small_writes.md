# Among thousands of connections, a write of 10 KB waited behind large uploads

Script: `redis_uploads_hold_small_writes`. **Fixed.**

- **Found by** independent testing of the fix, before it landed.
- **How it showed.** With 4,500 connections, of which 1,500 uploaded saves of 1 MB slowly, a SET of 10 KB took 15 s.
- **Cause.** The first [fix for many connections](security_many_connections_memory.md) had it claim an opening, and the uploads held them all while they queued.
- **Fix.** A connection may always hold 16 KiB, and a request that is known to be large takes no opening.
- **Test.** `TestThousandsOfConnectionsTakeTurnsAtUnfinishedRequests` in `internal/resp`.
- **Cost.** None.
