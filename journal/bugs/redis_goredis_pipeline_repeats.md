# go-redis applied a pipelined write four times

Script: `redis_goredis_pipeline_repeats`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** A pipeline's first command was for a chain that said TRYAGAIN, and its second for a whole chain. No connection broke.
- **Cause.** go-redis sends the whole pipeline again if the first reply starts with `TRYAGAIN` and a space, and Picket applies each chain's part by itself.
- **First fix.** The reply is a bare `TRYAGAIN` if a plain write is behind it, or input that is not yet parsed, or if 512 bytes or more have come, the last within half a second, and so may be the first part of more.
  That is still true, and other clients read it as before. It goes to whoever may be go-redis, which always sends `HELLO`, and with `DisableIdentity` gives no name. A first fix said INDOUBT, and went by the name alone.

  That left a first part that ends with a whole request, has no plain write, and is either shorter than a packet or half a second ahead of the rest.
  The node sees the same bytes at the same times if the client has sent one command, had its TRYAGAIN, and then sent a new write. Only a bare reply to everything would cover both, and go-redis would then ride out no failover.
- **Tried.** That bare reply to everything. The script then holds, and so does the test of planned restarts. But as one node of six was killed, 953 of 9,100 writes got TRYAGAIN to their caller, against 142 of 8,500 (one run each),
  and no refusal says why any more, to any client that sends `HELLO` and no name, where `docs/use/commands.md` promises that. It was not kept. go-redis would still repeat a pipeline whose connection breaks.
- **Cost of that.** go-redis does not retry such a pipeline, or a large request that is refused at once, by itself. Those replies do not say why.
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself, and the guesses at where a pipeline ends are gone ([why](../refusals.md)).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
