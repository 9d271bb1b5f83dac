# The released reader of the feed could not start without managers

Scripts: `elder_released_feed_reader_needs_managers`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](handover_chains_count_is_stale.md), which had caused it. No release
  had it.
- **How it showed.** `picket feed` of 07516e4a printed nothing for 40 s.
- **Cause.** `PICKET CHAINS` was refused to every client.
- **Fix.** The Go client is answered, since it follows moves. That also made the new client's other way of counting needless.
- **Test.** `TestWithNoManagerTheChainsAreNotCountedButCanBeFollowed` in `test`.
- **Cost.** None.
