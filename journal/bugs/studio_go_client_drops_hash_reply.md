# The Go client showed nothing of an HGETALL step

Scripts: `studio_go_client_drops_hash_reply`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** A Txn read a mailbox and deleted it, and no method of the reply had the mail.
- **Cause.** `Reply` had no method for a RESP3 map.
- **Fix.** `Reply.Fields`.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`.
- **Cost.** None.
