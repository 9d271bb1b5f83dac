# PICKET CHAINS gave an old count, and a new reader missed a whole chain

Scripts: `handover_chains_count_is_stale`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `handover`.
- **How it showed.** A reader without `MOVES` started at a node that had been cut off from the managers during a split, and got
  half of the later changes.
- **Cause.** The node asked the managers for the newest map, and answered whether or not it got it.
- **Fix.** It then answers `UNAVAILABLE`. A reader with `MOVES` learns of further chains from its pages, so any count will do for
  it. The Go client is one, and [is still answered](elder_released_feed_reader_needs_managers.md).
- **Test.** `TestWithNoManagerTheChainsAreNotCountedButCanBeFollowed` in `test`.
- **Cost.** While no manager leads, any other reader that begins with `PICKET CHAINS` waits to start. Running readers go on.
- **Left.** The Go client of f1a3a4a follows no moves, and is answered too. The upgrade to format 9 asks to rebuild it.
