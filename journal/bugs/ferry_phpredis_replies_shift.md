# After a failed EXEC, phpredis took each reply for the next command's

**Fixed.** `e1856781` has it too.

- **Found by** a tester of [the rules for libraries](../libraries.md), with six libraries that added coins to the same wallets under `WATCH`.
- **How it showed.** One node of five was away for 20 s. In each of four runs wallets fell back to 1, and `GET` gave `false` for keys that had just been set.
- **Cause.** When an `EXEC` gets an error, the cluster client of phpredis 5.3.7 sends `DISCARD`. It reads one byte of `-ERR DISCARD without MULTI`,
  and leaves the rest in its buffer (seen with `strace`). Redis gives the same reply, but Picket fails an `EXEC` more often: with `INDOUBT` in a failover, or
  with `CROSSSLOT` because the library has left a dead master's `WATCH` on another node's connection.
- **Fix.** One `DISCARD` after an `EXEC` gets `OK`. The session does not learn whether the `EXEC` failed, so that goes for any. The same load then lost nothing.
- **Test.** `TestADiscardAfterAFailedExecIsNoError` in `internal/server`.
