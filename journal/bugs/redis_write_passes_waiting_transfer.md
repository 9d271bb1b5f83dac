# A write passed a TRANSFER that waited for a refund

Script: `redis_write_passes_waiting_transfer`. **Partly fixed.**

- **Found by** reading, and then shown on real processes.
- **How it showed.** The TRANSFER got TRYAGAIN, `SET wallet 100` behind it ran, and the retry left 95.
- **Cause.** That TRYAGAIN held nothing back.
- **Fix.** It fences its lane against all but other transfers, and the writes that are in the lane get it too.

  What is left is a write in a later part of the pipeline, which comes once the transfer has been answered. The node sees the same bytes if that is another caller's on a shared connection.
  The transfer is retried for as long as another chain is down, so to refuse those would stop a slot of a whole chain for all that time.
- **Tried.** A refusal that [lasts until its request is sent again](redis_outage_reorders_pipeline.md). The script then holds, but a caller who gives up stops the slot on that connection for good.
- **Test.** `TestOnlyTransfersPassOneThatWaitsForARefund` in `internal/server`. `test/known/redis_write_passes_waiting_transfer.py` shows what is left.
- **Cost.** On a shared connection, another caller's write on that slot gets TRYAGAIN if it comes together with such a transfer.
