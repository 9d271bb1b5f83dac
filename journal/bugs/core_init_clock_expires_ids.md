# One wrong clock at `picket init` had every fresh UUIDv7 refused

Script: `core_init_clock_expires_ids`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** The leading manager's clock was two days ahead. Every chain answered IDEXPIRED until true time caught up.
- **Cause.** The horizon started from the time of creation, which that one clock gave, and it never falls.
- **Fix.** It starts no later than the chain's time allows. A horizon that is already in the future stays there. One that starts far in the past only keeps IDs for longer.
- **Test.** `TestOneWrongClockDoesNotStartTheHorizonInTheFuture` in `internal/protocol/duty`.
- **Cost.** None.
