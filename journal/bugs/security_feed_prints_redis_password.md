# `picket feed` printed the password of Redis

Script: `security_feed_prints_redis_password`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `security` part.
- **How it showed.** With `PICKET_FROM` set for an import, `picket feed` quoted it in an error.
- **Cause.** Both commands' `--from` read that variable.
- **Fix.** The feed's reads `PICKET_FEED_FROM`.
- **Test.** `TestTheFeedIgnoresTheImportsSource` in `cmd/picket`.
- **Cost.** `PICKET_FROM=newest` no longer reaches `picket feed`.
