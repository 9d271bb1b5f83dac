# Among thousands of connections, a write of 10 KB waited behind large uploads

Scripts: `redis_uploads_hold_small_writes`, `redis_hash_uploads_hold_middling`. **Fixed.**

- **Found by** independent testing of the fix, before it landed.
- **How it showed.** With 4,500 connections, of which 1,500 uploaded saves of 1 MB slowly, a SET of 10 KB took 15 s.
- **Cause.** The first [fix for many connections](security_many_connections_memory.md) had it claim an opening, and the uploads held them all while they queued.
- **First fix.** A connection may always hold 16 KiB, and a request that is known to be large takes no opening.
  Nor does one of many short words, if it will be large should the rest be like its first 16 KiB.

  That left uploads whose first 16 KiB are just like those of a middling request. The node must read on to tell them apart, and has the memory for a thousand at a time.
- **Cost of that.** Among thousands of connections, a request of 16 to 64 KiB whose long words come first waits its turn as a large one.
- **Fix.** A request gives its opening back as soon as it turns out to be large, and waits for its turn with the 64 KiB that it has read. The guess by its first words is gone.
  With 9,500 such uploaders, a SET of 20 KB had no reply in 20 s before, and now took 0.1 and 0.3 s. The node's peak memory rose from 526 to 649 MiB (one run each).
  An opening for every connection would also have done it, but would let 10,000 unfinished *middling* requests take 640 MiB. Those still take turns.
- **Test.** `TestThousandsOfConnectionsTakeTurnsAtUnfinishedRequests` in `internal/server/resp`.
