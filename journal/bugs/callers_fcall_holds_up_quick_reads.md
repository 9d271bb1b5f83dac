# One FCallRO that waits for the libraries holds up the Go client's plain reads of whole chains, since it ignores PICKET NOWAIT

Scripts: `callers_fcall_holds_up_quick_reads`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (the client's package): "a read that has to wait, or is large, never holds up one that does not".
  docs/use/commands.md: after PICKET NOWAIT a read gets WOULDWAIT if it needs another node. Steps: two chains on separate nodes. The
  members of slot 0's chain are killed. One goroutine calls FCallRO on the whole chain, one call a second. Another calls Get on a
  clean key of the whole chain, with a deadline of 500 ms. Expected: each Get succeeds. Comes: for about half of the time they
  wait, and fail at their deadline. --control has the first goroutine call Get on the dead chain, which waits just as long.
- **Cause.** By reading: `conn.bind` in internal/server/bind.go waits for the catalog without looking at `session.NoWait`.
- **Fix.** After `PICKET NOWAIT`, a read that would wait for the libraries gets `WOULDWAIT`, and the client sends it on another connection.
- **Test.** `TestACallWaitsForTheLibrariesAtMostOnce`, in internal/server.
- **Cost.** One more round trip for a node's first `FCallRO` after a second without calls.
