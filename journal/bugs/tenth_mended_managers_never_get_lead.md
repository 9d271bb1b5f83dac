# Managers whose links have mended are not given the lead

Scripts: `tenth_mended_managers_never_get_lead`. **Fixed.** No release had it.

- **Found by** a tester of [the fix that caused it](hour_one_bad_node_keeps_lead_moving.md).
- **How it showed.** All links between managers and nodes lost their large packets for 40 s, and were mended. The leader was then cut off from the nodes, and kept the lead. A node's death stopped writes.
- **Cause.** For ten minutes a follower left out each node whose reports it had missed as the leader. So both followers counted none, which was no more than the leader.
- **Fix.** That evidence is old, so it takes away at most half of a follower's nodes. A leader with a minority gives way to that follower, and one with a majority does not.
- **Not chosen.** To undo the earlier fix. A manager with a lasting fault would then get the lead back from a leader that misses one node.
- **Test.** `TestAFollowerThatMissedAllReportsOutdoesALeaderWithAMinority` in `internal/net/control`.
- **Cost.** While no manager gets the reports of half of the nodes, the lead goes round.
