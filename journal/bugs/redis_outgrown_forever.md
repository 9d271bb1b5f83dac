# A write whose large reply kept growing was run again for ever

Script: `redis_outgrown_forever`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** `MULTI; HGETALL; DEL; EXEC` had no reply while another client added to the hash.
- **Cause.** Each try got exactly the room that the last had needed.
- **Fix.** The room at least doubles.
- **Test.** `TestAWriteWhoseReplyKeepsGrowingGetsItsRoom` in `internal/server`.
- **Cost.** Such a write may set aside twice what it needs.
