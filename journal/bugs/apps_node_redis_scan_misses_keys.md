# node-redis's cluster-wide scan() silently misses a whole chain when a node stops

Scripts: `apps_node_redis_scan_misses_keys`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** Node-redis 6.4's `cluster.scan(cursor)`, followed to 0 on 5 nodes and 10 chains. Halfway, a master that it
  has yet to visit gets SIGTERM. The scan ends with no error, and has met 2,698 keys of 3,000.
- **Cause.** By reading: the server's guarantee (`covered`, `mastersOf` in server/redis/keyspace.go: a node covers what it heads
  or has headed) holds only for a client that keeps its first list of masters. node-redis takes each next master from its
  *current* map, less the addresses it has visited (cluster/request-response-policies/scan-cursor.js). In Redis a failover brings
  a new address, so that is sound. In Picket the chain passes to a node that is a master already, and has been visited; the old
  head leaves the map, so there is no error.
- **Fix.** The tour's last master must make up for it, and no master knows that it is the last. So for a client that names itself
  node-redis 5 or later, every master also covers each chain that has former heads. A chain may change heads behind the cursor. So
  the connection notes what each scan has skipped, and its last page fails if any of that has.
  A count in the cursor [did harm](relay_node_redis_cursor_loses_keys.md).
- **Not chosen.** An error needs the time at which the tour began, which no node knows.
- **Cost.** For an hour or more after a chain has changed heads, node-redis gets its keys from every master.
- **What is left** (by reading). A client that hides its name. A last master that can reach no manager and has an older map than
  the client. A former head that is removed from the cluster during the tour. A reconnect, and
  several scans at once, [now give an error](check_node_redis_reconnect_loses_keys.md).
- **Test.** `TestNodeRedisIsToldOfAChainThatPassesToAMasterItHasLeft` in `internal/server`, and
  `TestNodeRedisToursEveryKeyOrFailsWhenAMasterStops` in `test`, with the real library.
