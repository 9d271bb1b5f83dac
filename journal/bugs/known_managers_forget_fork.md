# Managers that all return on old disks, beside one cut-off member, fork its chain

Scripts: `known_managers_forget_fork`. **Fixed,** from format 11, by the fourth fix. It has replaced the second and the third.

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** The member took the chain over from its old view, served an overwritten value and took writes. After the cut had healed and the alarm was up, both sides still served their own reads.
- **Cause.** Nobody within the managers' reach knows of the later view.
- **Fix.** The alarm now stops reads too, so the wrong answers end when the cut heals. For the fork itself we tried holding back takeovers, after all managers have restarted, until most witnesses have been heard. The script then held, and the simulator failed at seed 0: four nodes die, the three managers restart on sound disks, and writes must resume within 10 s. The two cannot be told apart. In both, three managers start and agree with each other, and one member reports that it lost its four mates and the managers at the same moment. So the guard would trade promise 4 in a plain power cut for a fault that takes three rolled-back disks and a partition, and we took it out.
- **Second fix.** The guard is back, as M11, and [asks the file system](../copied-folders.md) what the messages cannot tell. A manager whose folder has stayed in place goes on as before.
  One that has been rebooted, mounted anew or restored releases no bar until most managers are sure of theirs, or half of the witnesses have reported. The script, with one member cut off, then held.
- **Third fix.** With most witnesses cut off along with the member, the fork remained. Managers whose folders all show as copies now [wait for every member](mirror_unsure_managers_fork_with_few_witnesses.md), and the script then held.
  A copy that is written over the folder counts too, unless there has been a reboot or a new mount since.
- **What that left.** Snapshots of devices, which the script now imitates, look like a reboot. Three members that have lost two mates and the managers are just what the managers find after a power cut amid a failover, where writes must resume.
  A log that is [written over in place](mirror_managers_put_back_in_place_fork.md), with the anchor untouched, also passes for current. So do two copies beside a true disk that missed the change, if half of the witnesses are cut off with them.
- **Fourth fix.** [Witnesses remember each removal](../notices.md), so nothing rests on telling a manager's folder from its copy.
- **Test.** `TestManagersThatAreRolledBackForkNoChain` in `test`, and the simulator's story of managers that are rolled back.
- **Cost of the second fix.** If most managers reboot while most witnesses are dead, a chain that is down to one or two members waits for a witness, or for `picket node lost`.
  A container or a sandboxed service is mounted anew at each start, which counts as a reboot. See also `known_halted_chain_reads`.
- **The manual** for a while said only that "members" must be cut off. It now says how many, by reading `awaitsBar` and `vouchForFolder`: most members need no bar,
  fewer need half of the witnesses to release it, and managers that pass for sure release it for a lone member.
