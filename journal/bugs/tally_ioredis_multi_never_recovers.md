# ioredis's multi() keeps failing once a node has forgotten its script

Scripts: `tally_ioredis_multi_never_recovers`. **Narrowed** to what Valkey does too, and open.

- **Found by** a new tester of the fixes, in the part on clients and connectors.
- **Promise.** H1: any Redis client works. Programs that worked on the release keep working.
- **How it showed.** After `SCRIPT FLUSH`, 10 of 10 `multi()` purchases get `EXECABORT`. By reading, eviction of the script does the same.
- **Cause.** Since 3b4be210 no queued command gets `NOSCRIPT`, and only that makes ioredis send the source again. The journal lists this as a cost, but a program that uses the script only in `multi()` never runs it again until it reconnects.
- **Runs.** Broken in 2 of 2 at `86546d56`, and the control holds. `07516e4a` recovers after one purchase, which it half applies. Valkey does not recover either, and applies the other commands.
- **Fix.** A node dropped scripts at random, however busy. It now drops idle ones, so a script that is in use outlasts any flood.
  One is still lost by `SCRIPT FLUSH`, or by lying unused while the shelf of 16 MiB turns over. `SCRIPT LOAD` on the node mends that.
- **Why the rest stays.** ioredis 5.8 (`Script.js`) sends a source again in two cases only, and each costs a right answer:
  - A `NOSCRIPT` for the queued command. The same error makes it run the script alone, which [charges and grants nothing](apps_ioredis_aborted_exec_runs_script.md).
    The node cannot refuse that `EVAL` safely: it looks like any other, and after a failover it goes to another node.
  - A new connection. Closing the old one [scatters its other commands](redis_ioredis_retries_scattered.md).
- **Tried.** A third shelf of sources, used only by queued calls and kept through `SCRIPT FLUSH`, made the script hold. It was taken out
  again: it runs a script that was flushed, and `TestNoMishapMakesAPaidOrderLookUnpaid` failed.
- **Test.** `TestAScriptInUseOutlastsAnyNumberOfOthers` in `internal/command/script`. `test/known/tally_ioredis_multi_never_recovers.py` flushes,
  and is expected to fail.
