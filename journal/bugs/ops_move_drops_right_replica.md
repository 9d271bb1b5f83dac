# A move dropped the right one of two replicas that were known to differ

Script: `ops_move_drops_right_replica`. **Partly fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** Bad memory changed balances on one of two replicas, and the scrub said that neither was a majority. Two nodes were then added. Evening out copied some chains from the wrong replica, dropped the right one, and so ended the alert.
- **Cause.** Neither the planner nor the rule for dropping a copy (C7) knew of a scrub's finding.
- **Fix.** A node reports the chains for which it has such a finding, and the planner moves no replica of those, not even for a drain.
- **What is left.** A chain still replaces a member that is away, and may copy the wrong replica for that. The alert then ends, and the right one is dropped when it returns.
  To hold the repair back too would leave the chain on one disk, and the node with the finding may be the one that is away. Every member could instead set its state aside when the difference is found. That was not tried.
- **Test.** `TestD7AChainWhoseReplicasDifferWithNoMajorityIsNotMoved` in `internal/plan`. `test/known/ops_move_drops_right_replica.py` shows what is left.
- **Cost.** A drain of such a chain's member waits until a scrub has seen the replicas agree. Nor does the chain leave a nearly full node meanwhile.
