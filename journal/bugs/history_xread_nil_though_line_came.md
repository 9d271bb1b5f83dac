# XREAD BLOCK said nil, though a line had come in time

Scripts: `history_xread_nil_though_line_came`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `history`.
- **How it showed.** Behind a slower request in a pipeline, a wait of 400 ms answered nil after a second. The line was
  acknowledged at 60 ms.
- **Cause.** A look runs at once, but is judged when the replies before it have gone. The timeout was compared with the time of
  judging.
- **Fix.** Only a look that began at the timeout or later can give nil.
- **Test.** `TestABlockedReadBehindASlowRequestGetsALineThatCameInTime` in `internal/server`.
- **Cost.** One more look for such a wait.
