# TIME in a script has only whole milliseconds, so the usual sliding-window rate limiter lets many times its limit through

Scripts: `scripts_time_lets_limiter_overrun`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** Promise (docs/use/scripts.md): Redis's scripts run unchanged, but for the listed differences. TIME is said to
  stand still within one script, but not to be the same for one script after another. Steps: the limiter of Redis's own tutorial,
  which names each request by TIME's seconds and microseconds, allows 20 requests a minute. 50 clients each send it 20 requests,
  one at a time. Expected: 20 are allowed, as in Valkey. Comes: about a hundred, since all scripts of one millisecond add the same
  member. --control names each request by an argument.
- **Cause.** By reading: `timeOfDay` (command/scripthost.go) gives milliseconds times 1,000, so scripts that follow each other add
  the same member.
- **Fix.** The head numbers the writes of each millisecond, and `TIME` adds that number as microseconds. A finer clock was rejected, since the writes of one event
  share one reading. So was the log position modulo 1,000, which lets the time run back within a millisecond.
- **Test.** `TestAScriptsMicrosecondsCountTheWritesOfItsMillisecond` in `internal/command`, and `TestMicrosecondsRiseWithinAMillisecondAndNeverLeaveIt` in `internal/protocol/chain`.
- **Cost.** A comparison and an addition for each write. Past 1,000 writes of one chain at one reading, the rest share a microsecond. Read-only scripts still get whole milliseconds.
