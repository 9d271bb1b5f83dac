# A chain forks if all its members run twice

Scripts: `known_twins_fork`. **Open.**

- **Found by** the project's own documents, which assume that a name has one process, and then shown with the script.
- **How it showed.** All five members were cut off from the managers, and each was started again elsewhere on a copy of its folder. The chain went on from the copies, while the first five served its old values.
- **Cause.** The managers take a new process of a name for proof that the last has stopped.
- **Two histories.** The first five see no manager and each other, just as in a manager outage, where promise 4 has them serve. The managers see silence and then five moved disks, just as after a move to new machines, where the chain must restart with no operator. Neither side can act without breaking the promise of the history that looks the same.
- **What held.** One, three and four twins among five nodes gave no old value: members are known by incarnation, and the first ones lost their leases. By the code, three might keep theirs through the witnesses of a large cluster, if they lose the managers first and their chain-mates just as the twins start. That was not shown.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
