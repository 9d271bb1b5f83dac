# A chain halted for two histories that differed only by a view's marker

Script: `wal_marker_halts`. **Fixed.**

- **Found by** a tester of [the log's marks of what is applied](known_returning_disk_cut.md), on real processes.
- **How it showed.** An idle chain changed its view, and its members crashed. One was declared lost, and the other came back on an older disk that had every write. When the first returned after all, the chain halted until an operator chose. No write was missing.
- **Cause.** The marker is now known to have committed after a crash, as it always was after a clean stop. It lies in the restart's gap, and C5 halted for any committed entry there.
- **Fix.** The copy reads its entries back from the last. It has not diverged if all those in the gap are markers, and the first follows the very entry that the chain went on from.
  To follow some entry below the gap is not enough: a marker commits the writes before it, and one of those can rank below the marker of a view that never opened.
  A copy that cannot read those entries any more, in its log or its feed, or whose log is damaged, still halts its chain, since it may have a write.
  Any entry with effects counts as a write, even one of the head's own, as when it forgets old request IDs.
- **Test.** The last five stories of `internal/protocol/chain/testdata/copies`, and `TestMarkersAloneHaltNoChain` in `test`.
- **Cost.** A read of each such entry, once. The copy is replaced by a snapshot.
