# The TypeScript example hung while no node could be reached

Script: `client_typescript_hangs`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** It said nothing for 100 s, though its patience is 30.
- **Cause.** ioredis keeps such a command queued, where its timeout does not run.
- **Fix.** Each call is raced against the deadline.
- **Test.** `TestExamplesEndWhenNodesDie` in `test`.
- **Cost.** None.
