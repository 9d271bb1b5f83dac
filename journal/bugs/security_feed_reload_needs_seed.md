# The feed kept its old CA if its node was away at the SIGHUP

Script: `security_feed_reload_needs_seed`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** The only `--addr` was restarting. `picket feed` logged one error, and once the nodes had new certificates it printed nothing and did not exit.
- **Cause.** `feedCommand.redial` dialled once, and took an unreachable node for unusable credentials.
- **Fix.** It dials again each second until a node answers. That must be one of `--addr`, as at its start, and its error says so.
- **Test.** `TestTheFeedReloadsItsCAOnceANodeAnswers` in `cmd/picket`.
