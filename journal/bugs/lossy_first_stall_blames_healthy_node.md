# A lossy node's first long stall could cost a healthy node its places

Scripts: none; the drill `lossy` showed it. **Fixed.** `e1856781` has the same code. No answer was wrong, and no write was lost.

- **Found by** CI: "[n2 n3] were removed, for a fault of n2". n3 was back at the end of each chain that the output showed.
- **A wrong guess.** Freezing n3 for 800 ms gave the same output, so the host was blamed. But that job's longest stall was 5 ms.
- **Finding it.** Four runs of the drill passed, and two logs had n2 quarantined only about 3 and 6 s after the loss began. That left time for another verdict.
  A simulator story with the drill's model of TCP then removed a healthy node in 3 of 1,800 seeds, of which about 1,350 were lossy. Each came 2.4 to 2.6 s after the loss began.
  CI's logs were not kept, so that this was its cause is inferred.
- **Cause.** Four losses in a row of one packet stall a link for 3 s, and M6 takes a silence of 2 s for a cut. A link is called lossy only after three samples, and that counts two leases later.
  So an early stall met a judge with no other evidence. It chose the end that was short of CPU, or else the later name: n3 before n2.
- **Fix.** Each node also reports the links that have dropped packets in its last two samples. That is no complaint. Of the two ends of a lone silent link,
  the one with more such links goes. Older managers ignore the field, and older nodes' reports lack it, which leaves the earlier order.

| Other options (reasoned) | Why not |
|---|---|
| Hear a cut for a lease longer | Every real cut would stop its chains for a second more, and five losses stall for 6 s |
| Let a lossy link count however young it is | The first such report still comes 2 to 3 s after the loss began |
| Call a link lossy after fewer samples | A moment's outage would then quarantine a node |

**A second fault, found by the same story.** If a stall of a link met a stall of the lossy node's reports, M2 removed it from every view before M6 had judged it. It then had no peers,
so it was never quarantined, and status did not name it. Its links kept it from joining. The drill's claim about status would have failed. Of the 1,800 seeds, 55 ended with no node in quarantine,
and this fix mended 46 of them. A node that is in no view is now judged for its own losses against the members of the chains that it follows.

- **Left.** Of the other nine, five were read. The node had been quarantined, spares had taken its places, and it was released after about 15 leases, still lossy.
  That needs spare nodes, which `lossy` has not, and its cause was not traced. So the story asks only that the node has been quarantined.
  A node that is in no view and loses only what it is sent is still not judged.
- **Tests.** Two stories in `plan/testdata/quarantine`, and `TestOneSickNode`, which begins half of its lossy runs with the long stall. It passed 2,100 seeds; CI plays 50.
- **Cost.** About 55 lines. A healthy node's report does not change.
