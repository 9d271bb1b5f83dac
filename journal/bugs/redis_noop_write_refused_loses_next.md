# A pipeline's DEL was sent again behind the write that followed it

Script: `redis_noop_write_refused_loses_next`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** redis-py pipelined `DEL k; HSET k ...` for a new key as the head paused. The replies were TRYAGAIN and 1. redis-py sent the DEL again by itself, and the acknowledged hash was gone.
- **Cause.** A reply that changed nothing needs the lease, and a logged write's does not. So the first was refused after the second had run.
- **Fix.** It is given once a later write of the same view has committed (W4). If it has to be given up, and a write behind it may have taken effect, it gets INDOUBT, which no client retries by itself.
- **Cost.** A few TRYAGAINs become INDOUBT, a read's too if the write behind it succeeds.
- **Since then.** A command that a write has passed gets `UNAVAILABLE` in place of `INDOUBT`, since [no library sends that again](../refusals.md) either.
- **Test.** The last story in `internal/protocol/chain/testdata/writes`, and `TestWhatAWriteHasPassedIsNotRunAgain` in `internal/server`.
