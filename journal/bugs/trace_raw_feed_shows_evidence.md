# The RAW feed still shows a refusal's value to a user who may not read it

Scripts: `trace_raw_feed_shows_evidence`. **Open.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** The feed's outcomes leave out a refusal's key and value unless the user may send every read (docs/commands.md, TXN).
- **How it showed.** A user with `%R~* +picket|feed +@connection`, whose `HGET` gets `NOPERM`, added `RAW`, and got a value that was written before its cursor. It is minor, since that user sees every new value in the feed.
- **Cause.** `PageFor` cuts only the outcomes. `RAW` goes by key patterns alone, and its effects have the whole receipt.
- **Runs.** `ced8ee35` failed 2 of 2, and the control held. `07516e4a` fails too.
- **Fix.** None has been tried yet.
- **Test.** `test/known/trace_raw_feed_shows_evidence.py`, which is expected to fail.
