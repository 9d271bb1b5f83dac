# A new node refuses some requests in its first moments

**Mended.**

The [recorded check](../independent-check.md) of `fbfe39b9` had clients connect to two new nodes as soon as they listened. 13 requests, all sent within about 0.1 s of that, got `UNAVAILABLE`.
Nine came before the node had a map. Four were scans and pages of the feed just after it had joined. Those ask each member once, whereas a key's read is tried again.

- **Before the map.** Only a key's commands waited for it. Scans, counts, pages of the feed and `WATCH` now do too (`TestReadsOfManyKeysWaitForANodesFirstMap`).
  The first run of the recorder after that showed `PICKET DIRECT` clients still refused. That is right for a node that restarts, since they then ask another. A node on an empty folder now has them wait, in its first half second.
- **Just after it.** The new node had the map that names it before its peers did, and they refused a caller that their own map lacked (I4).
  They now give their map 300 ms to name a stranger (`TestANewNodeIsLetInOnceTheMapNamesIt`). Asking the members again would have needed a retry in each such command.
