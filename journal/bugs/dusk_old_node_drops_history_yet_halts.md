# A returning node of 07516e4a dropped a gone chain's last true copy

Scripts: `dusk_old_node_drops_history_yet_halts`. **Fixed.**

- **Found by** a new tester of the fixes to clocks and to a chain's end.
- **How it showed.** The cluster was upgraded while the machine with a chain's true disk was off, and that chain was then merged and went. The machine returned with the old program,
  and dropped the copy. The heir stayed halted, and status said that both histories were kept.
- **Cause.** That program drops any copy of a gone chain whose view has no members.
- **Fix.** If such a chain has a gap, the map on the wire gives it one placeholder member, so the old program keeps its copy. This release passes over the placeholder as it unpacks the map.
  Not marking the chain as gone was weighed, but its feed's readers would then wait for members that do not exist.
- **Test.** `TestOnlyAnEarlierReleaseSeesAMemberInAGoneChainWithAGap` in `internal/model/view`.
- **Cost.** Nodes of `07516e4a` keep needless copies of such a chain too, until they are upgraded. They write no aside file until then either.
  While they keep a gone chain, `picket purge` exits with 1, until they are upgraded.
