# PICKET CHAINS gave an old count, and a new reader missed a whole chain

Scripts: `handover_chains_count_is_stale`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `handover`.
- **How it showed.** A reader without `MOVES` started at a node that had been cut off from the managers during a split, and got
  half of the later changes.
- **Cause.** The node asked the managers for the newest map, and answered whether or not it got it.
- **Fix.** It then answers `UNAVAILABLE`. A reader with `MOVES` learns of further chains from its pages, so any count will do for
  it: the Go client takes one from an empty page.
- **Test.** `TestWithNoManagerTheChainsAreNotCountedButCanBeFollowed` in `test`.
- **Cost.** While no manager leads, a reader that begins with `PICKET CHAINS` waits to start. The Go client of `07516e4a` is one.
  Running readers go on.
