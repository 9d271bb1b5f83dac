# A WATCH that failed in a failover dropped a later, unrelated MULTI, and ioredis raised nothing

**Fixed.** `07516e4a` has it too.

- **Found by** a tester of [the same harm after a MOVED](relay_moved_watch_drops_next_multi.md).
- **How it showed.** A head hung, a `WATCH` got `UNAVAILABLE`, and the program gave up. Seconds later a plain `MULTI` of another
  chain stored nothing. ioredis resolved it to null, and redis-py raised `WatchError`.
- **Cause.** Any failed `WATCH` made the connection's next `EXEC` nil. Libraries send no `UNWATCH` after an error, and a caller
  that watches nothing does not look for nil.
- **Fix.** `lostWatches` records the slots of failed `WATCH`es, those with `MOVED` too. An `EXEC` of another slot runs: it cannot
  rest on one, since it would get `CROSSSLOT` had that succeeded. An `EXEC` that may rest on one gets `EXECABORT`, with the reason.
  That includes one with no keys, and any after a `WATCH` of several slots or one that was not read. If another `WATCH` has
  succeeded, that reply is nil. The keys of a failed `WATCH` no longer count toward the connection's 4,096.
- **Not chosen** (reasoned). To forget the failure would run a pipelined transaction unwatched. `UNAVAILABLE` would too, since
  ioredis then sends `MULTI` to `EXEC` again. Nil for the same slot would still drop a transaction in silence.
- **Cost.** A program that ignores its `WATCH`'s error gets `EXECABORT` in place of nil. The drills' clerk is one, and now accepts
  that reply, only after its own `WATCH` has failed. A plain `MULTI` of that very slot gets the error once.
- **Test.** `TestAFailedWatchAbortsOnlyWhatMayRestOnIt` in `internal/server`.
