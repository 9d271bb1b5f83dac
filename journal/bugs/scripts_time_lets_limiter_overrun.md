# TIME in a script has only whole milliseconds, so the usual sliding-window rate limiter lets many times its limit through

Scripts: `scripts_time_lets_limiter_overrun`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** Promise (docs/scripts.md): Redis's scripts run unchanged, but for the listed differences. TIME is said to
  stand still within one script, but not to be the same for one script after another. Steps: the limiter of Redis's own tutorial,
  which names each request by TIME's seconds and microseconds, allows 20 requests a minute. 50 clients each send it 20 requests,
  one at a time. Expected: 20 are allowed, as in Valkey. Comes: about a hundred, since all scripts of one millisecond add the same
  member. --control names each request by an argument.
- **Cause.** By reading: `timeOfDay` (command/scripthost.go) gives milliseconds times 1,000, so scripts that follow each other add
  the same member.
- **Fix.** None has been tried yet.
- **Test.** `test/known/scripts_time_lets_limiter_overrun.py`, which is expected to fail.
