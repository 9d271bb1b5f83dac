# Restoring the chain of slot 0 put every chain back on old functions

No script. **Fixed while any node has a copy.**

- **Found by** a test of [functions](../functions.md) on real processes.
- **How it showed.** After `restore --chain 0`, calls in chains that were never lost ran the backup's code, and the command did not say so.
- **Cause.** One chain stores the functions of all.
- **Fix.** Each node that has loaded or called a function keeps a copy in memory. The restore asks all nodes, and stores the copy that was read last, if it is newer than the backup's.
  If every such node has restarted since the loss, the backup's code still comes back. The command now says which it is.
- **Test.** `TestARestoreKeepsTheFunctionsThatOtherChainsRun` in `internal/tools/backup`.
- **Cost.** One request to each node, and up to 5 s if one is silent.
