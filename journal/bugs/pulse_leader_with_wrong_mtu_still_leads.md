# A leader that gets no large packets keeps the lead, and no chain fails over

Scripts: `pulse_leader_with_wrong_mtu_still_leads`. **Fixed.**

- **Found by** a tester of [the fix for a leader that cannot commit](ledger_leader_that_cannot_commit_keeps_lead.md). `07516e4a` has it too.
- **How it showed.** The leader lost packets of over 1,400 bytes, and then a node died. 23 of 32 chains refused writes for all of 40 s, and took them 1.1 s after the leader was killed.
- **Cause.** The reports of the death were large, so the leader never had them, and had no entry waiting to commit. M7 compared open streams, and a stream opens with small packets.
- **Fix.** A leader no longer counts a node that opened a stream 8 s ago and has got no report through since, on that stream or a later one. M7 then moves the lead.
  Counting only the nodes that have reported was rejected by reasoning: followers get no reports, so a busy new leader would look worse than they do.
  At first it counted all its streams again once it followed, and [the lead went round](hour_one_bad_node_keeps_lead_moving.md).
- **Test.** `TestALeaderCountsOnlyNodesWhoseReportsArrive` in `internal/net/control`.
- **Cost.** None while reports arrive. Under this fault a failover takes over ten seconds.
