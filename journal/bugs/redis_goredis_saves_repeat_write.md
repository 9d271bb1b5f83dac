# go-redis applied a write twice that was pipelined behind large saves

Script: `redis_goredis_saves_repeat_write`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A pipeline had a TXN for a chain whose head had died, 5 MB of saves, and an `INCRBY` for a whole chain. The wallet got the amount twice.
- **Cause.** The node had stopped reading the connection, and took that for the client's silence. So the TRYAGAIN kept its reason, and go-redis sent everything again.
- **Fix.** A client's silences are timed by a clock that stands still while its connection is left unread (`inputClock`).
- **Cost.** More of go-redis's refusals are bare, and reach its caller.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
