# A read-only user wrote through a queued FCALL

Scripts: `scripts_read_only_user_writes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on scripts and functions.
- **How it showed.** The user queued a call of a function that did not write, or did not exist. A deploy made it one that writes, and `EXEC` took a wallet from 5 to 1,000,005.
- **Cause.** Rights were checked as the call was queued. `EXEC` binds it again, and checked nothing.
- **Fix.** Every request that a session makes of a `WATCH` or an `EXEC` is checked after its last binding. Only the right to write can change by that: rules go by names and keys, and `AUTH` is refused inside a `MULTI`.
  The rules are not run again, since the queue has `EVAL` where the user may be allowed only `EVALSHA`.
- **Test.** `TestAReadOnlyUsersQueuedCallIsJudgedAsExecBindsIt` in `internal/server`.
- **Cost.** None.
