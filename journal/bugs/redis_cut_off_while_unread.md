# A client was cut off as stalled, while it was the node that read nothing

Script: `redis_cut_off_while_unread`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `redis` part.
- **How it showed.** A client that was reading a large reply steadily was cut off for having stopped sending its next request.
- **Cause.** The timer for an unfinished request ran on while the pipeline was full.
- **Fix.** It stops whenever the node stops reading.
- **Test.** `TestAClientIsNotCutOffWhileItsNodeReadsNothing` in `internal/server`.
- **Cost.** None.
