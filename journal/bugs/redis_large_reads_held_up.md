# Four requests stopped a node's large reads for minutes

Script: `redis_large_reads_held_up`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** Each read 100 KB, which lifted its limit, and then scanned a large hash 20,000 times for nothing.
- **Cause.** A streamed read gives up its piece maker, and can be stopped, only when it has a piece.
- **Fix.** It makes a piece, however short, after the item that takes it past 16 MiB read.
- **Test.** `TestAStreamThatReadsMuchForLittleGivesUpItsTurn` in `internal/command`.
- **Cost.** None.
