# A read passed a TRANSFER that waited for a refund

Script: `redis_read_passes_waiting_transfer`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** With no fault, `TRANSFER; GET wallet` in one packet ended, after the client's own retry, as DONE and the balance from before the payment.
- **Cause.** That TRYAGAIN [held back only writes](redis_write_passes_waiting_transfer.md).
- **Fix.** It goes to the reads of its keys [as any other does](redis_read_passes_refused_write.md), and with the same limit. One that has run at the head already has its reply thrown away.
  Other transfers may still pass the one that waits, and the read's retry then shows them too.
- **Cost.** On a shared connection, another caller's read of the transfer's home keys gets TRYAGAIN if it comes together with it.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestHeldGoodsRefuseOnlyTheirOwnClaim` in `internal/server`.
