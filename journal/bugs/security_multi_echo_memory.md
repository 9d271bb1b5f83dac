# A MULTI's own replies were not counted

Script: `security_multi_echo_memory`. **Fixed.**

- **Found by** independent testing of the fix, before it landed.
- **How it showed.** One client pipelined transactions with ECHOs of 1 MB behind a long read, and the node took 2.3 GB.
- **Cause.** Since [they stay with the session](known_upgrade_multi_ping.md), they were no part of the request whose size is counted.
- **Fix.** They count towards their call.
- **Test.** `TestATransactionsOwnRepliesCountAsQueued` in `internal/server`.
- **Cost.** None.
