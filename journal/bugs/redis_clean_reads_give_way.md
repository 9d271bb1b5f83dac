# Large or cold reads of clean keys were refused for a whole outage

Script: `redis_clean_reads_give_way`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** With a member dead and no manager majority, pipelined reads of saves, and a lone large MGET, got TRYAGAIN.
- **Cause.** A read at a disk reader was taken for one that waits for the tail, and its own size for replies that it holds up.
- **Fix.** Only a read that waits in the replica gives way, and only to what is behind it.
- **Test.** `TestACleanReadThatNeedsTheDiskDoesNotGiveWay` in `internal/server`.
- **Cost.** None.
