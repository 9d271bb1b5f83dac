# A move dropped the right one of two replicas that were known to differ

Scripts: `ops_move_drops_right_replica`, `ops_repair_drops_right_replica`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** Bad memory changed balances on one of two replicas, and the scrub said that neither was a majority. Two nodes were then added. Evening out copied some chains from the wrong replica, dropped the right one, and so ended the alert.
- **Cause.** Neither the planner nor the rule for dropping a copy (C7) knew of a scrub's finding.
- **Fix.** A node reports the chains for which it has such a finding, and the planner moves no replica of those, not even for a drain.
  A chain must still replace a member that is away, or stay on one disk, and may copy the wrong replica for that. So the scrub also has every member write its state to `aside/`, where status names it.
  That is done once for a chain, until the file is moved away. A member with no room for it logs an error, and tries again at each scrub. The right value is kept, but only an operator can tell which it is.
- **Test.** `TestD7AChainWhoseReplicasDifferWithNoMajorityIsNotMoved` in `internal/protocol/plan`, `TestADisputedStateIsKeptOnceAndOutlastsItsCopy` in `internal/store`, and `TestReplicasThatDifferWithNoMajorityAreSetAside` in `internal/tools/backup`.
- **Cost.** A drain of such a chain's member waits until a scrub has seen the replicas agree. Nor does the chain leave a nearly full node meanwhile.
  Each member holds a text copy of the chain, and `picket purge` fails until that is removed. Nodes have one new request, which an earlier release refuses harmlessly. Its members keep no such copy, and nor does any while it heads the chain.
