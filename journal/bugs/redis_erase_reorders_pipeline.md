# Pipelined writes passed one that was refused for damage or a pending transfer

Script: `redis_erase_reorders_pipeline`. **Fixed.**

- **Found by** reading the code, and by independent testing of `24e875b`.
- **How it showed.** `TAGERASE` got TRYAGAIN, and the `SET` behind it was applied. A client that retries by itself then erases what it had written after the erasure.
- **Cause.** Only a write that expiry put off fenced its lane.
- **Fix.** These two refusals fence it too, and the commands on that slot that are under way get the same TRYAGAIN, also those that a forwarding node still holds. An erasure first waits half a second, in which a healthy transfer ends and the rest of its pipeline arrives. [Other refusals](redis_outage_reorders_pipeline.md) keep the order too.
- **Test.** `TestNoWritePassesOneThatMeetsDamageOrAPendingTransfer` and `TestAnErasureWaitsAMomentForATransfer` in `internal/server`.
- **Cost.** Those commands have to be sent again. An erasure's TRYAGAIN comes half a second later.
