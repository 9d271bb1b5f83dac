# Managers that were moved together, and return to their old folders, fork a chain

Scripts: `keel_folders_left_together_fork`. **Fixed.** It is what is left of [a tester's find](keel_folders_left_behind_fork.md).

- **How it shows.** One member is cut off. Two managers are stopped, and go on from copies of their folders. Later all three start on old folders, beside that member alone, which serves an overwritten value and takes a write.
- **Cause.** A folder shows as left behind only if someone in reach has heard from its copy. Here nobody has, so two managers are sure, and vouch for the third.
- **What could be done.** The two folders and the member hold just what they would after a plain crash of both managers, where writes must resume. If the third is on a folder of the same moment, nothing tells the two histories apart.
  In the script the third is on an older one, but one old disk is an ordinary fault. So move managers one at a time, and delete a folder once its copy runs.
- **Fix.** [Witnesses remember each removal](../notices.md), so nothing rests on telling a manager's folder from its copy.
- **Test.** `TestManagersThatAreRolledBackForkNoChain` in `test`, and the simulator's story of managers that are rolled back.
