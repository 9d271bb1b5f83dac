# The memory test passed with the spooler off

**Fixed.**

- **Found by** a tester of [spools](../spools.md).
- **How it showed.** `TestNoKindOfRequestTakesANodePastItsCacheAndAGigabyte` passed with the spooler off. Its wait for clients to go
  had also been raised from 2 to 10 minutes.
- **Cause.** Each kind of client lives for 2 s, in which the memtables hardly turn over. And CI ran the node under the race detector,
  with three times the limit.
- **Fix.** Both tests now run the plain program, under the true limit, and the wait is 2 minutes again. The longest such wait took
  1.3 s. The detector is the likely reason for the long ones, but they were not measured under it.
- **Test.** `TestSlowReadersOfManyMomentsTakeNoNodePastItsCacheAndAGigabyte` starts a reader at each of 20 memtables. The node peaks
  at 784 MiB. With the spooler off it passes the limit, and the test stops at 1,148 MiB.
- **Cost.** One more long test, of 50 s. These loads no longer run under the detector; the spooler's tests in `internal/server` do.
