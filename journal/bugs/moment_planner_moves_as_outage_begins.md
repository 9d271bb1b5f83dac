# The moment drill took three calm leases for the planner's last word

Scripts: none. **The test was wrong, and is replaced.** The two faults of the product that it met by chance are fixed:
[the feed's](lead_marker_stops_feed.md), and [forwarded reads'](lead_newcomer_refuses_forwarded_reads.md).

- **Found by** CI, on `a864a0e2`.
- **How it showed.** Two of the drill's outages judge each chain by the order that it had before, and insist that no view has been issued since. If one has, the drill fails whatever the product does:
  it writes to a head that is none any more, and counts a chain with a dead member as a short one.
- **Cause.** `settle` waits for three leases with no change. A copy of the drill that then watched for 12 s saw views in two of five pauses, in both of two runs on starved cores.
  A learner waits to join while its node loads other chains, and heads are evened out after that. Loads are also sampled anew every 5 s. Neither is a fault, and no status can promise that they are over.
  CI's own output was cut short, so that this was its cause is inferred from the same error after the same time.
- **Options.** A longer calm only makes the race rarer, and changes the test's timing. Pausing the planner needs a switch in the product.
- **First fix, since replaced (below).** Once the views have spread, and before the outage is judged, the drill looks whether any has changed. If so, and no node knows a view that lacks a member, it restores the cluster and stages
  the same outage again, with the same victims, three times at most. The last is judged in any case. A removal is never excused, so a manager that acts without its majority still fails the drill.
  An abandoned outage stays in the record, which is checked for every promise of safety, and must take writes again in time.
  A run in which the planner is still has the same steps, limits, load and seed as before.
- **Test.** With outages begun 2.2 s after the cluster was whole, the old rule failed five claims. The new one staged two of four outages again, and passed.
- **Cost.** About 15 s for each outage that is staged again.
- **Second reader.** A tester who had not written it found the old test wrong, and each outage that is judged as strict as before. Two things are lost.
  A view that removes nobody is excused in two stagings of three, even if it came after the majority had gone. And only tests with mock replicas now meet a view that cannot open.
  One race is left, which can only fail the drill: a view that is issued just before the drill notes the chains, and has not opened when the victim dies.

## The staging is no longer repeated

Staging an outage up to three times was a retry, and it excused views. It is gone, and every outage is judged the first time.

- **The manager says when it has finished.** `plan.Even` is true once every chain is healthy and quiet, no learner or heir is left, no running node is blamed, and a
  round that is thrown away would move nothing. Status gives it as `even`. Each act after the first waits for that, and for every node to be up.
- **"No status can promise that" was too cautious** (reasoned). A load moves a head only beyond a band of 20,000 reads a second on one node, and the drill's whole load is 16,000.
  So in a drill only counts move anything, and those do not change by themselves.
- **A wrong first draft** also waited while any node was *overdue* as a learner. That lasts 80 leases, and one run waited 78 s, probably for that, with no view to follow.
  The round that is thrown away now ignores it, so the drill waits only if that node would later be given something.
- **The unsettled outage is an act of its own,** `amidEveningOut`. A node restarts, and no node hears the managers while they move heads to the ends of their chains.
  Then the majority goes, the member of most of those chains dies, and only then do the nodes hear. Every node must serve each chain's clean keys, and its scan and feed
  unless a write is in doubt. That is counted before any marker exists, since a marker would pass for one.
- **Chance is left in one place.** How many of those chains have only a marker in doubt depends on the writes under way: from 0 of 4 to 13 of 15 as the staging was improved, and 10 of 11 and 13 of 15 in its last form, at a light load.
  With the feed's fix taken out, the act failed with the very error that CI saw, after 2.91 s.
  It is a figure and not a claim, since the drill would otherwise fail by chance. `TestAMarkerInDoubtHoldsUpNoPageOfTheFeed` covers the bug in every run.
