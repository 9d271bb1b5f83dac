# A node with a stuck replica still counts as up

**Mended.** It lost nothing, and gave no wrong answer. `f1a3a4a` has it too.

**Who can meet it.** A node on which an event never ends while it holds a replica's lock, such as a read from a disk that hangs.
It was seen only with a hang that was compiled into the horizon's duty, and not with a real disk.

**What happens.** The node's mates find it silent (L10), and its chains go on without it. But `picket status` shows it as up, and chains may wait for it as their learner.
After 16 s, 2 of its 10 chains were still a member short, and the status said that this mends by itself. They were whole as soon as the hang ended. A longer hang was not watched.

**What to do on `f1a3a4a`.** Stop the node that the status says the chains are waiting for.

**Cause.** `node.report` waits for each replica's lock, so no new report is made, and the disk's stall is never told.
The session keeps its stream alive while a report is slow (`link.speak`), and the manager goes on believing the last one.

**How it was mended.** Once a report has taken 5 s, the messages that keep the stream alive no longer stand by the last one. The node is then shown as not reporting, and its places as a learner go to others.
With the same hang, all chains were whole at 16 s. `TestANodeWhoseReportHangsStopsStandingByTheLast` fails without this.

**Rejected (reasoned).** The report could wait only so long for a replica, and repeat its last words. But the next map that changes that chain waits for the same lock,
so the node would seem well and take no more maps.
