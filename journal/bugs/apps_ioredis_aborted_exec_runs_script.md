# With ioredis, an aborted EXEC ran its script alone

Scripts: `apps_ioredis_aborted_exec_runs_script`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on stock clients.
- **How it showed.** A `multi()` with a script that the node had forgotten got `EXECABORT`. The wallet was charged, and there was no sword.
- **Cause.** The `EVALSHA` got `NOSCRIPT` as it was queued. ioredis answers that by sending an `EVAL`, which came after the `EXEC`.
- **Fix.** It is queued, as in Redis, and the whole `EXEC` is aborted when it runs.
- **Test.** `TestAnExecWithANewCallThatHasNoCodeAppliesNothing` in `internal/server`.
- **Cost.** The `NOSCRIPT` is now in the text of the `EXECABORT`. ioredis does not send the source for that, so such a `multi()` fails until the script has been loaded or run again.
