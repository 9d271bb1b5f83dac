# A SIGTERM in a node's first milliseconds was lost

Script: `ops_early_sigterm_lost`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** The node ran on for good.
- **Cause.** The process's handler took the signal, and the node then listened with one of its own.
- **Fix.** The node goes by the process's handler.
- **Test.** `TestASignalThatCameEarlyStillStopsANode` in `internal/cli`.
- **Cost.** None.
