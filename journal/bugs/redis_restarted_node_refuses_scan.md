# A restarted member refused scans until the managers returned

Script: `redis_restarted_node_refuses_scan`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** With no majority, a restarted member forwarded GET, and answered `PICKET SCAN` with TRYAGAIN for the whole outage.
- **Cause.** A page was read locally whenever the view named the node, and it is named until the managers can issue another.
- **Fix.** If its replica turns the read away, it asks the members. `PICKET FEED n OLDEST` still needs every member, on any node, since each keeps a different part.
- **Test.** `TestARestartedMemberHasAnotherServeItsScans` in `internal/server`.
