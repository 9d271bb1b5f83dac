# A chain that had opened passed for lost while the managers were away

No script. **Fixed.**

- **Found by** reading the code, and then shown by a test on real processes.
- **How it showed.** A dry run of `restore --chain` began while the chain was lost. Another run restored it, a client traded with it, and the managers went. The dry run ended well, and listed that whole transfer as half undone.
- **Cause.** After reading the other chains, the command looks whether this one has opened. If no manager answered, it went by the status with which it had begun.
- **Fix.** That look waits for a new status from a leading manager, and fails, with nothing changed, if none comes in half a minute.
- **Test.** `TestAnOldStatusDoesNotPassAnOpenChainForLost` in `internal/tools/backup`.
- **Cost.** A dry run too needs a leader.
