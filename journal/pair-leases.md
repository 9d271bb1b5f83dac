# Leases for each pair of nodes, and what an idle node costs

**The problem.** Each member asked each mate eight times a lease, so an idle chain of five cost 320 messages a second, and the node ticked every replica as often.
A node with 1,700 replicas spent 14% of a core and 8 MB a second on doing nothing. All those messages said the same of one pair of nodes.
The target is 1,000 nodes and 16,384 chains on 32 cores and 60 GB: 82 replicas and about 11 peers a node, under 2% of a core.

## Measured

`bench/idle 12 CHAINS`, with `--cache 64MiB`, on four cores of a crowded virtual machine, with the folders in memory. Figures are for one node, from one run each.
**CPU is good to about a third:** the second row gave 1.3% to 2.2% in three runs. Bytes and memory repeat well.

| Chains (replicas a node) | Build | % of a core | Wake-ups/s | Packets/s | KB/s | MB of its own memory |
|---|---|--:|--:|--:|--:|--:|
| 200 (83) | before | 2.2 | 313 | 204 | 382 | 61 |
| | pairs and rest (`c5c3266d`) | 1.9 | 316 | 169 | 14 | 60 |
| | and all below | 1.4 | 212 | 172 | 14 | 25 |
| 2,000 (833) | before | 7.3 | 328 | 312 | 3,831 | 128 |
| | pairs and rest | 3.0 | 326 | 172 | 14 | 131 |
| | and all below | 2.2 | 222 | 166 | 14 | 96 |
| 4,096 (1,707) | before | 13.9 | 370 | 437 | 7,912 | 235 |
| | pairs and rest | 3.9 | 338 | 168 | 14 | 252 |
| | and all below | 3.1 | 234 | 166 | 14 | 120 |

The third rows also have the partial reports and packed maps that came in between, and had 16 s to settle in place of 8. Messages fell from 5,300, 53,000 and 109,000 a second (calculated) to one for each packet.
A node has 74 open files and 5 to 13 MB of disk, before and after. That fits, so neither was touched. At the full size an idle node took 1.1% of a core, and the cluster 45 GB.

**Failover is as before.** In the simulator, 40 quiet chains had opened their next views 914 to 1,031 ms after a node was paused or killed, at ten phases of the beat, with pairs or without.
The kill drill, with both builds side by side on crowded cores, gave 1.7 to 2.5 s before and 1.5 to 2.5 s after, in six failovers each.

## The design, and the others (reasoned, not built)

The chain's own ask and grant stay as they were, and the pair's grant *repeats* them ([L9 to L12](../docs/design/protocol.md#one-ask-and-one-grant-for-each-pair-of-nodes)).
So every odd case (a learner, a view that is spreading, a lost commit, a cold or full member, format 8) needs one condition, and no second protocol. An upgrade is the first ask that names its process.

| Option | Why not |
|---|---|
| One promise between the nodes, for whatever they share | To remove a running node from one chain, its mates would have to let it lapse in all |
| A digest of the shared views in each ask | The two sides differ whenever a view is spreading, which is when leases matter most. Finding the chain that differs is another protocol |
| A term, and no word of which chain ended it | It is safe, and it is the fallback. But each removal would cost all shared chains a round, and a round trip of their margin |
| A list of withdrawals, repeated until it is acknowledged | A link loses a message only when it breaks. The fallback covers that with no state |
| Have each pair's grant raise every replica's lease | That is a visit for each chain again. A read works the lease out when the stored one has ended, about once a second |
| Go back to each chain's asks when a peer is late | The messages would multiply just when a machine is overloaded. A late peer only wakes the replicas, which judge it as before |
| Let the grant ride on the next beat's ask | Half of the packets, but every promise would be a beat older, and lateness could not be measured |

**What the node's word hides.** A replica whose lock is stuck used to fall silent by itself. Now its node would go on answering for it, so the ticker disowns one that leaves a tick waiting.
Its mates then stop renewing their promises to it as well. Such a failover takes two or three beats longer than before (reasoned).
For the same reason a promise stands to a process, and not to a node: a restarted node's asks would prolong the promises to its dead self.

## What went wrong

- The checks that a removed member reads nothing were slow to catch the rarer mutants, since a wrong count does harm only if the asker is removed just then.
  The simulator now compares the two sides' counts after each message of a pair, and catches all 14 within about 100 seeds.
- The first version forgot the earlier renewals when a disowned promise stood again, which mattered if the lease had just been shortened. Reading found that; the simulator disowned nothing at the time, and now does.
- A mutant that never asks for a lost commit was not caught in a short search, presumably since the next write brings one. It has a staged test instead.

## The rest of an idle node

**Wrong guess: that the leases' work was most of the cost at 82 replicas.** It was the waking. With pairs, 48% of the samples were in Go's scheduler and 10% in its monitor thread,
21% in the sockets' reads and writes, and 1.5% in handling the pairs' messages. So the aim of well under 1% is **missed**: 170 packets a second each way cost about that much here.

- **Timers wake together.** Eight loops slept for a second or a quarter, each at its own phase. They now wake with a beat (`wait.Round`). That alone showed no gain;
  wake-ups fell by a third once the movers', gossip's and reports' loops had been changed too.
- **The courier** looked at every chain of the cluster four times a second (3% of the samples at 200 chains). It now looks at those that have had a tick.
- **The heap** was 45 MB for 9 MB that were live, since it may grow fivefold and its huge pages are touched ahead. It now merely doubles until the process uses a tenth of a core, and again ten seconds after that ends.
  With links' buffers that start at 4 KB in place of 128, that gave 25 MB in place of 60. A load's first second has more collections.
- **One thread while idle** gave 1.4% in place of 2.2%, and 193 wake-ups in place of 326 (one run each). It was rejected: the first requests, and the leases, would wait behind any sync or collection.

**Still by the replica:** the report, three times a lease, which was 28% of the samples at 1,700 replicas; and once a second, each head's size and the feed's share of the disk.

## Independent testing

The proof was done again from the code. No way was found for a member to count a promise for longer than its giver keeps it. Two faults of availability were found, and mended.

- **A new replica accused healthy mates.** It took up a standing promise before its first tick, from a node that its own had never asked. That tick took all of the node's earlier beats for unanswered.
  A hold now knows the beat in which it began. This was found by reading, and shown in a staged test.
- **A tick that hung took all of its node's chains down.** The ticker is what disowns a stuck replica, and nothing watched the ticker. Its node asked for no promises, and went on giving them.
  With a hang compiled into the horizon's duty, 10 of 12 chains took no write for as long as it lasted, while the status said that all was well. On `f1a3a4a` it was 9: only the stuck replica fell silent.
  Such a node now answers no ask after a lease, and no chain stays down. [Its report still freezes](bugs/stuck_replica_freezes_report.md).
  A tick from an alarm or a fetch could also hang a resting replica unseen, so it now wakes that first.

These held on real processes before the fixes, in one run each, with 7 nodes and 14 chains that had no writes between the faults. In all but the last two, each node was read throughout, and none of about 2 million reads was stale.

| Tried | Outcome |
|---|---|
| A node cut off: at rest, amid splits, half rolled from `f1a3a4a`, and after `picket upgrade` | Writes resumed after 1.0 s |
| The same, when it had not heard that the lease had gone from 6 s to 1 | After 5.6 s, as L7 requires |
| A node killed while the managers had no majority | No read failed |
| All nodes paused for 3 s, three times | No view changed |
| Keys that expire in resting chains | Gone within 0.1 s |
| A pending transfer, whose home lost its head and was then paused | Delivered 0.13 s after the other chain was back |
| An ID that outlives the retention in a resting chain | `IDEXPIRED` |

Only read, and not run: an upgrade that some nodes have not heard of, and a full mailbox.
