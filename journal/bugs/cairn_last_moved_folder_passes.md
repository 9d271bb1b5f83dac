# The folder of the manager that was moved last passes for its own, and a chain forks

Scripts: `cairn_last_moved_folder_passes`. **Fixed.**

- **Found by** a new tester of [the fix for abandoned folders](keel_folders_left_behind_fork.md).
- **How it shows.** Managers are moved one at a time, and later all return to their old folders, beside three of five members that were cut off. Those serve an overwritten value.
- **Cause.** Nobody in reach has heard from the last copy. So that manager is sure, and the two others wait only for half of the witnesses.
- **Not built: let two abandoned folders demand every member.** That would pass the script only because it starts all three at once. With `m1` and `m3` alone started again, the chain forked in two runs of two, and only `m1` was found abandoned.
  Those two hold just what they would after one old disk, one dead manager and no takeover, where writes must resume (M3). So nothing that is decided at the return can close the gap.
- **Left to try.** Decide at the move: a copy releases no bar until most of each view's witnesses hold its run's number, so that any half of them would expose the original. This is only reasoned.
  It needs the views' witnesses to keep managers' notes, and gives up the takeover that the script stages. Until then, delete a folder once its copy runs.
- **Fix.** [Witnesses remember each removal](../notices.md), so nothing rests on telling a manager's folder from its copy.
- **Test.** `TestManagersThatAreRolledBackForkNoChain` in `test`, and the simulator's story of managers that are rolled back.
