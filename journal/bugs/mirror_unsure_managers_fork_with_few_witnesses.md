# Unsure managers fork a chain with three witnesses of nine

Scripts: `mirror_unsure_managers_fork_with_few_witnesses`. **Fixed,** for folders that show as copies. [Snapshots of devices](known_managers_forget_fork.md) are left.

- **Found by** a new tester of the second fix to [managers on old disks](known_managers_forget_fork.md).
- **Promise.** That account says that what is left needs most witnesses to be cut off along with the member (M11). It takes a breach of the same assumption.
- **How it showed.** Three nodes of nine were cut off, and their chain went on without them. The managers came back beside them on old `cp -a` copies.
  With six witnesses silent, the three served an overwritten value and took a write.
- **Cause.** M11 holds back only the release of a bar. A view that keeps three members of five needs no bar (`awaitsBar`), so an unsure leader issues it. By the code, the cluster's size does not matter.
- **Runs.** `323a0072` failed 2 of 2, and the control held. `07516e4a` fails too.
- **Fix.** Each manager tells the others whether it runs on its own files, a copy or a new folder. If several do not run on their own, a chain gets no view until half of its witnesses have reported.
  If none does, it also waits for every member. Nor is any arbiter briefed: the three would otherwise get leases for their old view, whose bar the copies lack. [The options](../copied-folders.md#how-far-to-doubt-the-managers).
- **Test.** `TestManagersOnRestoredFoldersLetNoMajorityGoOn` in `test`. The simulator's story of copied managers, with four mutants.
- **Cost.** If the managers all start on copies while a member is down, its chains take no writes until it starts or is declared lost. Status names it.
  Until then no arbiter that has started since promises anything, so a chain with a silent member may refuse reads too. Reboots, and moving one manager at a time, cost nothing new.
