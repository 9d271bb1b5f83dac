# Whether a script kept to its steps depended on the node's cache

Scripts: `scripts_step_limit_depends_on_cache`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** After a restart, a call of a large library was refused once, and its request ID kept that refusal.
- **Cause.** Compiling counted toward the limit, and happens only if the source is not cached.
- **Fix.** The host still hears of that work, so it leaves the replica's lock and takes its turn, but it is no part of the run's
  steps. To charge it always would also have been even, and would have refused calls that work today.
- **Test.** `TestTheStepsOfARunDoNotDependOnTheCache` in `internal/command/script`.
- **Cost.** A request can take its 5 million steps and the compiling of its sources, which grows with their size.
