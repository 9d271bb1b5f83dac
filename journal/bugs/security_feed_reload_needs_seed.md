# The feed keeps its old CA if its node is away at the SIGHUP

Script: `security_feed_reload_needs_seed`. **Open.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** The only `--addr` was restarting. `picket feed` logged one error, and once the nodes had new certificates it printed nothing and did not exit.
- **Cause.** `feedCommand.redial` dials once, and takes an unreachable node for unusable credentials. By the code, another SIGHUP mends it.
- **Tried.** Nothing yet. It should dial again until a node answers.
- **Test.** `test/known/security_feed_reload_needs_seed.py`.
