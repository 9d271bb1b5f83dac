# A WATCH that was refused as too large left its EXEC unguarded

Script: `redis_watch_too_large`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `redis` part.
- **How it showed.** A WATCH of over 4 MiB got an error, and the EXEC behind it overwrote another client's write.
- **Cause.** The request was refused before anyone looked at its name, so the session never heard of it.
- **Fix.** Both places that refuse a request for its size tell the session its name, and a WATCH dooms the next EXEC.
- **Test.** `TestAWatchThatIsTooLargeAbortsItsExec` in `internal/server`.
- **Cost.** None.
