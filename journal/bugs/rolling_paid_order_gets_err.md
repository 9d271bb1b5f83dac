# After an upgrade, the repeat of a paid order got a final ERR

Scripts: `rolling_paid_order_gets_err`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on upgrades.
- **How it showed.** A node lost the managers between the two steps of `picket upgrade`. A TXN that another node had applied got `ERR ... need format 9` there.
- **Cause.** The node refused by its own map, without a look at the ID.
- **Fix.** A node that knows of an upgrade under way asks for a retry. One that has heard nothing says `ERR`, for this attempt only, and so does its head for a new `SPEND`.
  Sending the request on would be unsafe: at format 8 a node leaves out the user, so a tenant's script would run with no rules.
- **Test.** `TestANodeThatMayHaveMissedTheEndOfAnUpgradeAsksForARetry` and `TestNoMishapMakesAPaidOrderLookUnpaid` in `internal/server`.
- **Cost.** None. Such a node still takes no request of format 9 until it reaches a manager.
