# One node that loses large packets keeps the lead going round

Scripts: `hour_one_bad_node_keeps_lead_moving`. **Fixed.**

- **Found by** a tester of [the fix that caused it](pulse_leader_with_wrong_mtu_still_leads.md).
- **How it showed.** The managers passed the lead on every 10 s. No write failed.
- **Cause.** Only the leader left out a node whose reports do not arrive, so each follower seemed to reach one more.
- **Fix.** A manager goes on leaving those nodes out once it follows. So the lead tries each manager once, and stays.
  A follower is sent no reports, and cannot see the link mend. It forgets after ten minutes, and the round is then made again.
- **Not chosen.** Ballast on every stream would give followers the same evidence, at a cost for each idle node.
- **Test.** `TestALeaderCountsOnlyNodesWhoseReportsArrive` in `internal/net/control`. The script now sees two hand-overs in a minute.
- **Cost.** For up to ten minutes after such a link is mended, a follower can seem to reach fewer nodes than it does.
