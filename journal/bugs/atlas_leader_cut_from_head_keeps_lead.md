# A leader that was cut off from one head kept the lead

Scripts: `atlas_leader_cut_from_head_keeps_lead`. **Fixed.**

- **Found by** a new tester of the fix for [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** With that one link cut, a split never began and a drain never ended.
- **Cause.** The lead moved only for a chain that was not whole or not writable, and status had begun to count this one as both. The planner still needs the head's own word.
- **Fix.** A head that only the leader misses is a reason to hand over.
- **Test.** `TestM7ALeaderThatMissesOnlyAHeadHandsOver` in `internal/protocol/plan`.
- **Cost.** None.
