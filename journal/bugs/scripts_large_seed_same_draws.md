# Every seed from 2^53 on gave a script the same draws

Scripts: `scripts_large_seed_same_draws`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** 1,000 pulls that were seeded with times in nanoseconds all rolled 18.
- **Cause.** `math.randomseed` took the low 32 bits of a number that had been clamped to 2^53.
- **Fix.** It converts as C does, and so does `math.ldexp`.
- **Test.** `TestLargeSeedsDrawAsInRedis` in `internal/command/script`.
- **Cost.** None.
- **Left.** Seeds from 2^63 on all draw alike, as they do in Redis on amd64.
