# A marker in doubt stopped scans, though no write was under way

Scripts: none. **Fixed.**

- **Found by** a test that lowered `min-replicas` from 3 to 1, with three replicas, and killed a node at once. It was then shown on real processes.
- **How it showed.** `PICKET SCAN` and `DBSIZE` got TRYAGAIN for as long as that node was away, while every key could be read.
- **Cause.** The dead node was the tail of a new view, whose marker the others had passed on. A read of every key waited for every such entry, though a marker changes no key.
  The view could not be replaced, since the old `min-replicas` binds until it opens (L8). With no manager majority the same held for any view.
- **Fix.** While a mate is silent, a scan waits only for entries that have effects. Backups still wait, since they name positions. So did the feed, until [lead_marker_stops_feed](lead_marker_stops_feed.md).
  Status calls no chain whole until it has taken up new sizes, so that `picket status --wait` says when a node may go.
- **Writes still wait,** for that node or for `picket node lost`, which status names. In one history the node is dead. In another it is cut off, and serves reads in the old view, whose lease needs no promise. The others hear the same in both.
- **Test.** `TestAMarkerInDoubtHoldsUpOnlyReadsOfTheLog` in `internal/protocol/chain`, and `TestAChainIsNotWholeUntilItHasTheNewSizes` in `internal/protocol/plan`.
- **Cost.** None.
