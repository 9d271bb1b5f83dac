# ioredis's multi() keeps failing once a node has forgotten its script

Scripts: `tally_ioredis_multi_never_recovers`. **Open.**

- **Found by** a new tester of the fixes, in the part on clients and connectors.
- **Promise.** H1: any Redis client works. Programs that worked on the release keep working.
- **How it showed.** After `SCRIPT FLUSH`, 10 of 10 `multi()` purchases get `EXECABORT`. By reading, eviction of the script does the same.
- **Cause.** Since 3b4be210 no queued command gets `NOSCRIPT`, and only that makes ioredis send the source again. The journal lists this as a cost, but a program that uses the script only in `multi()` never runs it again until it reconnects.
- **Runs.** Broken in 2 of 2 at `86546d56`, and the control holds. `07516e4a` recovers after one purchase, which it half applies. Valkey does not recover either, and applies the other commands.
- **Fix.** None yet. A third shelf of sources, used only by queued calls and kept through `SCRIPT FLUSH`, made the script hold. It was taken out again: `TestNoMishapMakesAPaidOrderLookUnpaid` requires that a flushed script does not run in a `MULTI`. Undoing the fix would be worse.
- **Test.** `test/known/tally_ioredis_multi_never_recovers.py`, which is expected to fail.
