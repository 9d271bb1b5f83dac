# A Go client of an earlier release's cluster took another for its own

Scripts: `identity_client_pins_stranger`. **Fixed.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** It had dialled nodes that name no cluster. An upgraded cluster inherited one of their addresses, got its writes, and was the only one that it would use from then on.
- **Cause.** It kept the first ID that any node gave, however long after `Dial`.
- **Fix.** `Dial` takes a feed cursor from such a node. That has a hash of the cluster's ID, which any ID must then match.
- **Test.** `TestAClientOfAnEarlierReleaseKnowsItsClusterOnceThatIsUpgraded` in `client`.
- **Cost.** One more request in such a `Dial`. If chain 0 is down just then, the first ID is taken as before.
