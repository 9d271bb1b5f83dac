# node-redis's cluster-wide scan() silently misses a whole chain when a node stops

Scripts: `apps_node_redis_scan_misses_keys`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** Node-redis 6.4's `cluster.scan(cursor)`, followed to 0 on 5 nodes and 10 chains. Halfway, a master that it
  has yet to visit gets SIGTERM. The scan ends with no error, and has met 2,698 keys of 3,000.
- **Cause.** By reading: the server's guarantee (`covered`, `mastersOf` in server/redis/keyspace.go: a node covers what it heads
  or has headed) holds only for a client that keeps its first list of masters. node-redis takes each next master from its
  *current* map, less the addresses it has visited (cluster/request-response-policies/scan-cursor.js). In Redis a failover brings
  a new address, so that is sound. In Picket the chain passes to a node that is a master already, and has been visited; the old
  head leaves the map, so there is no error.
- **Fix.** None has been tried yet.
- **Test.** `test/known/apps_node_redis_scan_misses_keys.py`, which is expected to fail.
