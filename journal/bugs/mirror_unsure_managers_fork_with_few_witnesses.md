# Unsure managers fork a chain with three witnesses of nine

Scripts: `mirror_unsure_managers_fork_with_few_witnesses`. **Open.**

- **Found by** a new tester of the second fix to [managers on old disks](known_managers_forget_fork.md).
- **Promise.** That account says that what is left needs most witnesses to be cut off along with the member (M11). It takes a breach of the same assumption.
- **How it showed.** Three nodes of nine were cut off, and their chain went on without them. The managers came back beside them on old `cp -a` copies.
  With six witnesses silent, the three served an overwritten value and took a write.
- **Cause.** M11 holds back only the release of a bar. A view that keeps three members of five needs no bar (`awaitsBar`), so an unsure leader issues it. By the code, the cluster's size does not matter.
- **Runs.** `323a0072` failed 2 of 2, and the control held. `07516e4a` fails too.
- **A fix to try.** An unsure leader could issue no view that leaves out a running member until `plan.Vouch` passes. It was not built. Every reboot makes a manager unsure, so after one, with most witnesses away,
  even a chain that has lost a single member would take no writes, against promise 4. It should hold only for managers whose files are others (`origin.Stamp.File`), and the planner does not yet learn that.
  Snapshots of devices would remain.
- **Test.** `test/known/mirror_unsure_managers_fork_with_few_witnesses.py`.
