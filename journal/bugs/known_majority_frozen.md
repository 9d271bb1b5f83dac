# Two managers of three run, and membership stays frozen

Script: `known_majority_frozen`. **No fix:** a [limit](../../docs/use/promises.md#limits).

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** One manager and three nodes of five died together, and no write was taken until an operator acted.
- **Cause.** While a manager is down, the others need most of their witnesses too (M3). They cannot otherwise tell this from a case in which one of them has an old disk.
- **Fix.** None is possible while one manager on an old disk must lose no write. Take two histories. In one, m1 and n3 to n5 are dead. In the other they are cut off; m1 and m2 have committed a takeover
  by n3 to n5, with those three as witnesses, and m2 has come back on a disk from before that. The side of m2, m3, n1 and n2 holds the same in both. If it goes on in the first, it forks the chain in the second.
  We looked at letting managers that have not restarted go on, since their memory cannot be old. But whatever they commit now must be found by a later restart, and only most witnesses, or every
  manager, are sure to meet the quorum that this will ask. With m2's next disk old, m1 and n3 to n5 would give it a floor that lacks those commits.
  Status names the manager to start, and `picket node lost n3 n4 n5`. Either ends the wait.
- **Test.** The script, in `test/known`, which is expected to fail. That status names the command, and that it works, is in `test/resuming_test.go` and `internal/manager/memory_test.go`.
- **Cost.** None.
