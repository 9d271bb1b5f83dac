# A pipeline deadlocked on the write window

Script: `redis_window_deadlock`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** A slow read, an INCR, and a GETSET of 600 KB. The INCR was never answered.
- **Cause.** The GETSET held the window while it waited to be first in the reply queue. The INCR, which was first, could not pass a stuck window since its client had a write under way.
- **Fix.** The write that is first in its queue may pass a stuck window, whatever is behind it.
- **Test.** `TestAWriteIsNotStuckBehindTheTurnOfALaterOne` in `internal/server`.
- **Cost.** Such a pipeline waits up to 100 ms.
