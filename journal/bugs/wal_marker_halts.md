# A chain halts for two histories that differ only by a view's marker

Script: `wal_marker_halts`. **Open.**

- **Found by** a tester of [the log's marks of what is applied](known_returning_disk_cut.md), on real processes.
- **How it showed.** An idle chain changed its view, and its members crashed. One was declared lost, and the other came back on an older disk that had every write. When the first returned after all, the chain halted until an operator chose. No write was missing.
- **Cause.** The marker is now known to have committed after a crash, as it always was after a clean stop. It lies in the restart's gap, and C5 halts for any committed entry there.
- **Tried.** Nothing yet. Markers cannot simply be exempt, since one may stand on writes that are in the gap too.
- **Test.** `test/known/wal_marker_halts.py`.
