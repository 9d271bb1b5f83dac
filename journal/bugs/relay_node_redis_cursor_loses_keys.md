# node-redis got cursors of up to 2^60, and some keys twice

**Fixed.** It was never released.

- **Found by** a tester of [the fix for node-redis's tours](apps_node_redis_scan_misses_keys.md).
- **How it showed.** After a planned restart, a program that kept its cursor as a number met 2,858 of 3,000 keys, with no error.
  With the restart amid a scan, one node gave 6,000 names. The manual promises cursors below 2^46, and each key once.
- **Cause.** That fix kept a count above the cursor's bit 46, and started the scan again if the count had grown.
- **Fix.** The cursor is plain again. The connection notes which chains each scan has skipped. If one of them has since changed
  heads, the last page is an error, which the manual allows a tour.
- **Not chosen** (reasoned). Seven bits fit a float, but break both promises still. Covering every chain at every master needs no
  state, but multiplies each tour of a healthy cluster by its masters.
- **Cost.** Such a scan must start again, even if the old head is still a master, or the program makes no tour. A node can tell neither
  what map the client has, nor `createClient` from `createCluster`.
- **Test.** `TestNodeRedisIsToldOfAChainThatPassesToAMasterItHasLeft` in `internal/server`.
