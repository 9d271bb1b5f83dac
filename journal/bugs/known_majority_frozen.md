# Two managers of three run, and membership stays frozen

Script: `known_majority_frozen`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** One manager and three nodes of five died together, and no write was taken until an operator acted.
- **Cause.** While a manager is down, the others need most of their witnesses too (M3). They cannot otherwise tell this from a case in which one of them has an old disk.
- **Fix.** None has been tried yet. It must not end by a timer or a guess. `picket node lost` ends the wait.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
