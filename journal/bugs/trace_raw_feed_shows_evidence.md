# The RAW feed still shows a refusal's value to a user who may not read it

Scripts: `trace_raw_feed_shows_evidence`. **Fixed.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** The feed's outcomes leave out a refusal's key and value unless the user may send every read (docs/use/commands.md, TXN).
- **How it showed.** A user with `%R~* +picket|feed +@connection`, whose `HGET` gets `NOPERM`, added `RAW`, and got a value that was written before its cursor. It is minor, since that user sees every new value in the feed.
- **Cause.** `PageFor` cuts only the outcomes. `RAW` goes by key patterns alone, and its effects have the whole receipt.
- **Runs.** `ced8ee35` failed 2 of 2, and the control held. `07516e4a` fails too.
- **Fix.** For a user who may not send every read, `PageFor` keeps only the changes to users' keys in the raw effects. To cut just the
  evidence would have left the same leak in a TXN's stored reply, and in the old rows that a move copies.
- **Test.** `TestTheRawFeedShowsReceiptsOnlyToAUserWhoMayReadThem` in `internal/command`.
- **Cost.** Such a user's `RAW` has no internal rows.
