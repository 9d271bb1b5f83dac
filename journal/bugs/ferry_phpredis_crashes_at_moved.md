# phpredis 5.3 crashes when its region's only node stops

**Open,** in the library. `e1856781` has it too.

- **Found by** a tester of [the rules for libraries](../libraries.md), who asked why PHP had printed no result in regions.
- **How it showed.** Five nodes lie 2+2+1 in three regions, and a `RedisCluster` is connected to the lone one. That gets SIGTERM.
  PHP dies of SIGSEGV under `cluster_send_command`, with each release in two runs of two. It did not in a region of two nodes.
- **Cause.** By its makers' report ([2323](https://github.com/phpredis/phpredis/issues/2323), [2552](https://github.com/phpredis/phpredis/pull/2552)):
  at a `MOVED` to a node that it does not know, it goes through the old master's replicas, and that list is null if the map gave none.
- **Not chosen** (reasoned). To say no `MOVED` across regions to a client with no name. redis-py 4 has none either, and would never learn of another node.
- **What to do.** Connect it to a region that has two nodes, or use phpredis's `Redis` class on a second port.
