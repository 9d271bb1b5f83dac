# The simulator's stories in detail, its changed checks and its long runs

[The manual](../docs/design/simulator.md) says how to run the simulator and what it checks, and [simulator.md](simulator.md) has
its design. This file has what each story stages, the checks that were changed, and the results of earlier builds.

## The first story

It draws a cluster: 5 to 10 nodes, 2 or 3 chains of five, `min-replicas` 1 or 2, either `short-chain-writes`, and the
speeds of its network and disks. Clients buy, credit and read, repeat request IDs, and keep sending to deposed heads.
Clerks append to a stream with `WATCH` and `EXEC`, and each line must follow exactly those that its clerk had seen.
In half of the seeds they also trade across chains. Deliveries are repeated up to ten leases late, and at the end every transfer must be settled and all goods accounted for.
They rent keys and fields too, some for a moment and some for longer than the run.
In three seeds of five, nodes renew promises in pairs (L9) from the start. In one they begin amid the faults, as after an upgrade, and in one never.

Its rarer faults include a slow disk at a head that hears late of its move, and an arbiter's crash just after a bar.

## The second story: managers that forget

In the story above the manager is a register that has a majority or not. Every odd seed goes on to a second story, in a new world
with three managers that have disks. Each runs the `notes.Keeper` that ships (M3) around a small model of Raft, and the nodes are its witnesses.
Managers crash, are cut off, and come back on old or empty disks, alone or all together. Witnesses change, and lose their notes.
After a blackout each process starts at a time of its own, so every order comes up.

- **M3.** No Raft message leaves before a quorum has its note. A floor covers every commit and election that the manager had a part in,
  a term has one leader, and a leader holds every committed entry. The only excuse is that the acceptors had forgotten too, as the [limit](../docs/use/promises.md#limits) says.
  With no excuse at all, a floor waits for another manager's answer, and allows no vote in the term that is on the disk.
- **M4.** Then a leader may have forgotten. It must raise the alarm as soon as a node that knows better reports, and never otherwise.
  No node acts on a forked map. If the leader is about to use a view's number again and no such node has reported, that is the limit itself:
  the simulator counts it, and keeps the batch from committing.
- **M5.** When the faults end, writes must resume within 10 s with no operator, unless the alarm or the limit was reached, or a lost disk has left no manager
  that may lead. The operator then rebuilds the views, and every promise must hold across that.

## The third story: faults that do not end

Both stories above bring every process back before they ask for writes. One seed in eight goes on instead to five nodes and three managers with sound disks,
whose leader chooses the witnesses as a real one does. One of these then happens for good, and writes must resume within 10 s:

- three or four nodes die, and two or three managers restart;
- three nodes die, and later only two managers come back from a restart;
- a node is replaced, and at once two more die with a manager;
- two nodes die with a manager, and later a third;
- three nodes die with a manager, and the operator declares them lost;
- the leader is cut off from the nodes, and one of them dies (M7).

The simulator has no addresses, so new ones are left to `test/resuming_test.go`.

## The story of old disks

In all other stories some disk keeps every write, and C5 must never halt a chain. The seeds of the third story go on to one that breaks that rule. After some changes of view everything stops, once or twice.
Most nodes start on old or empty disks. The true disks turn up late, some after their nodes were declared lost or ran empty, and some hear an old map first. In a quarter of them the maps have forgotten every gap.
Chains then go on without acknowledged writes, so just one check is left, which every story has: no node cuts, replaces or drops the last copy of such a write, unless it has set it aside (C7).

## The story of damaged logs

One seed in four goes on to crashes and staggered power cuts that spoil records of the logs, the last ones most often. The shipped `lineage` judges each log (D4), and its peers answer at different times.
No disk is old, so every check of the first story holds, and no chain may halt. A log may wait only if no member has a sound one that shows what has committed. It then gets its records back, so that the calm can check that nothing was lost.
Some runs end as the story of old disks does, with the true disks damaged. One seed in 32 also has most logs give way to one that is cut off, under `restart-from=most` (C8). Tables, values and the log's files are left to the store's tests.

[A model](../internal/protocol/lineage/model_test.go) also visits every state of a chain of three, with every two bad records. It alone covers replaced records, the note of where a cut log ended, and the word of a node that is no member.

## The story of restarts from most disks

One seed in eight goes on to a cluster with `restart-from=most` (C8). Its power is cut, at one instant or spread over time, and some nodes stay away, or run on behind a cut while the others restart.

## The story of an operator

One seed in eight goes on to the first story's faults in a new world, while an operator keeps changing the lease between 0.4 and 2 times its first length (L7), also
just after some nodes were cut off from the manager. Each lost node is forgotten as soon as the planner allows (M8), and may then return. The checks are those of the first story.
Two in five begin with a staged case of V7: a takeover whose witnesses are lost just after the lease was lowered, one that is called off, or new witnesses at rest.

The same seeds then go on to a world in which the operator keeps changing `replicas`, between 1 and 7, and `min-replicas`, between 1 and 3 (L8), also just as the nodes are split.
Each view is checked against its own sizes, and in the calm every chain must reach the last ones.

## The story of the feed and of erasing

One seed in four goes on to the first story again, with two more clients for each chain. One follows the [feed](../docs/use/feed.md), and takes each page from any replica, which now and then lacks a block.
It must get every committed entry once and in order, and an end that is current. The other renames a player, [erases](../docs/run/erasing.md) it, and repeats old requests, while exports go to any replica.
The feed's files are not simulated. The store's tests cut their power, and the `feed` drill wipes them.

## The story of the time of day

One seed in 16 has a world whose processes live long, and whose clocks all start ahead. A node is drained, the clocks are slewed or stepped right, and it returns. Then they jump ahead
for longer than they had been right, while some members or all nodes restart at once, and then briefly back. No rental may go early, and no member may be in doubt while the clocks only drift (E1).

## The story of three regions

One seed in 64 has a matrix of delays, of up to 240 ms a round trip, and a manager whose commits take three of those. No node may be taken for sick (M9).
A region is then cut off or killed, perhaps with the leader, and the others must serve again. Half of the runs add the first story's faults before it returns. Raft's election is not modelled.

## The story of splits and merges

In one seed in 128 an operator keeps changing the number of chains amid the first story's faults, which also strike just as a step commits (S1 to S9). The planner, the mover, the filter and the installer are the shipped ones. The story also thaws at any moment, repeats old requests, and runs two movers side by side.
Clients send each read and increment to every chain. At every commit, no other chain may own the slot or admit a read of it, and its owner must have all that clients have seen.
The moves must then end by themselves and leave no row behind. Last, the managers' majority and a node go in the middle of a hand-over, often the source's tail just as the release is on its way. Whole chains must serve, and clean keys must be read.

Transfers run meanwhile. Their requests and deliveries are repeated after the slots have moved, and every wallet must come out exact.
The story has no deadlines, and no chain whose disks are all old. [A test of `chain`](../internal/protocol/chain/tenure_test.go) has the old disks.
To play it alone, run `go test ./internal/lab/sim -run TestMoves -move-seeds 1000`.

## The story of pipelines

Every seed first plays [pipelines](../internal/lab/sim/lanes) through the server's real lanes (P1 to P4). The chain, the links between nodes and the clients are models,
and the clients retry as stock libraries do. What succeeded must be in order and applied once, and what was refused must be absent.
In half of the seeds nothing fails, heads only move, and no client may see an error.

## Checks that were changed after they failed

Each change was reviewed apart from its making, for whether it asks less of the system.

| Change | Verdict |
|---|---|
| Unattended deaths come only after four quiet leases | Too lenient, since it skipped every death amid a change. Other seeds now kill without waiting for rest, and excuse only the race above. For a removal that race is real: the planner cannot know of deaths yet to be noticed, and cannot take back a view that may have opened. A move to the end and a replacement are no longer excused, since V2 now counts the moved member, and keeps the replaced one until the newcomer is proven |
| Whole chains need not serve by a view that only non-members know | Sound: no member can act on it. The view that the members do know is still held to serving. Undone since: nodes now pass on every view (V3), and the check goes by the newest that any holds |
| A logged write may end in "elsewhere" | Sound: the check requires that a later view has committed without it, so it never can commit |
| The disk keeps its log during a snapshot | Sound: the real store does so for longer. Its cap on the log's size is not simulated |
| The full-size test kills four machines, and counts half-told chains one hop later | Sound: it counts what replicas know, which is nothing before a hop, and still needs 30 |
| A member that lost its data and copied it again as a learner is no survivor of that view (seed 2117111) | Sound: both members of the current view came back on old disks, which is outside promise 1. C3 did go by a stopped learner's report of entry 13 when its disk had reached 25. That cannot hide a true survivor's write: a replica reports a log only once it has left, and has by then synced all that can commit with it. The run shows a [limit](../docs/use/promises.md#limits) of the store. In 20,000 seeds the change spared a disk 114 more times, against 50,596 rolled back or wiped, and never discounted a member whose disk had not been harmed |
| Once the faults have ended, a report that arrives after a newer one is dropped (seed 2287051) | Sound: a dead node's accusation came 2.8 s late, behind its newer reports, and got the only live member removed. A real manager takes reports from one stream a node, in order, and only those of its own term. Reports that are late but in order still arrive, and during the faults all do. A real accusation just before the accuser dies can stall a chain in the same way: that is the race above |
| An arbiter is held only to the bars that the managers still have (seed 14049) | The excuse is sound: every manager and witness had forgotten a bar, which is the stated [limit](../docs/use/promises.md#limits), and a stale read still fails any run. But it was too wide, since it also excused a bar that the planner itself had dropped. It now applies only when a leader forgets or the operator rebuilds, and a mutant drops the bar |
| The full-size test counts only a batch's changes to chains | Sound: the test had failed to set up the moment, and now sets up a harder one. It waits for 65 views, but since M6 it had counted changes to nodes too, and so cut the majority with 33. Only 19 chains were half told. Now 54 are, and it still needs 30 |

## Results

`picket-lab sim --seed 0 --seeds 1000000`, on the protocol code of commit 4260dfe: every check passed.
That is 12.0 billion events and 1,817 simulated hours. At worst, writes resumed 4.3 s after the faults.
The table is from that run. `--seed 2100000 --seeds 1000000` passed on `8996fe0`,
with writes resumed within 3.7 s. Two of those seeds had failed before that commit, both by the simulator's own fault (see above).
The planner's order of repairs (ca2ec2e) and W5 (32c2fda) have changed since, and `--seed 0 --seeds 96000` has passed after both.

| Seeds | reached this state |
|--:|---|
| 159,476 | no majority, with a chain's members split between two views |
| 235,290 | a view spread between replicas with no majority (V3) |
| 57,617 | a short chain refused a write for lack of a majority (W5) |
| 96,070 | a short chain took one, with short-chain-writes=always |
| 249,337 | a member relayed the manager's answer to its head (W5) |
| 21,063 | a whole chain was required to serve with no majority |
| 157,346 | a view opened while a running member had not heard of its removal |
| 44,792 | a write reached a head that a later one had replaced |
| 647,764 | a read was admitted, and then failed its lease check (R1) |
| 714,985 | a view was replaced before it opened |
| 434,372 | a chain was down to one member |
| 158,455 | a head moved to the end of its chain |
| 631,776 | promises were handed back (L3) |
| 943,695 | a learner joined (C1) |
| 430,661 | a snapshot was installed |
| 338,559 | a former member dropped its copy (C4) |
| 131,067 | a log was cut back (V4) |
| 508,726 | a chain restarted from the best log (C3) |
| 458,525 | ... and waited for members of more than one view |
| 78,501 | ... without a node that was declared lost |
| 141,781 | a lost node came back with its disk |
| 154,022 | a crash dropped unsynced entries |
| 515,129 | a node came back on an old disk |
| 576,469 | a node came back on an empty disk |
| 104,599 | a disk was spared only because it was a chain's last |
| 46,270 | a provisional view was replaced by another (V6) |
| 990,376 | the tail answered a question on a dirty key (R2) |
| 293,753 | a write ended INDOUBT |
| 10,445 | a former head sent a write whose entry was cut to the new head |
| 934,060 | a request ID was repeated in a later view than logged it |
| 304,700 | a request ID was refused as too old (W6) |

The second story came later. In `--seed 0 --seeds 40000`, which plays it 20,000 times, every check passed.

| Seeds | reached this state |
|--:|---|
| 11,684 | witnesses stood in for a manager that was away (M3) |
| 9,724 | a manager's floor held what its disk had lost |
| 553 | a manager read its floor during a change of witnesses |
| 1,192 | no manager's log reached most managers' floors |
| 2,440 | the witnesses had forgotten too, and a leader went on from an earlier state |
| 1,428 | ... and a node made it raise the alarm (M4) |
| 1,134 | ... and a node ignored its map |
| 321 | ... and it would have used a view's number again (the limit) |
| 3,605 | the operator rebuilt the views (M5) |

## At full size

`TestTheMomentAtFullSize` runs 400 chains on 2,000 nodes and 100 machines. Four machines die, and the
manager loses its majority for ten leases with at least 30 chains split between two views. Whole chains serve, short
ones refuse writes, and no healthy member is removed. Every chain served 1.1 s after the start; with 46 chains
half told, writes resumed 1.0 s after the majority returned, and all were whole 3.6 s later.
These are simulated times, with 0.5 ms a hop, 2 ms a sync, 0.5 s a copy and no election.

## Two rules that are checked in other ways

L3's wait after start-up is checked against the promises that the node's
earlier processes made, since a stale read hardly ever follows from leaving it out: a restarted node is seldom the only member kept.
Reserving a panel's number (M3) has no mutant, since it takes two restarts amid changes of witnesses and then an old disk. `internal/protocol/notes` has a test for it.

## All the stories

[`internal/lab/sim`](../internal/lab/sim) runs the shipped packages `chain`, `flow`, `dirty`, `question`, `lineage`, `timeofday`, `duty`, `arbiter`,
`command`, `transfer`, `move`, `plan`, `notes` and `lane`, in one goroutine.

The main story draws 5 to 10 nodes, 2 or 3 chains of five, `min-replicas` 1 or 2, either value of `short-chain-writes`,
and the speeds of the network and the disks. The managers are one register that has a majority or not.
In every story, three seeds of seven keep the planner's shapes, two have only lines, and two draw a shape for each view.

Clients buy, credit, read and rent. They repeat request IDs, keep sending to deposed heads, and append to a stream with
`WATCH` and `EXEC`. In half of the seeds they also trade across chains, at times with fees and further payees.

For about seven leases the story injects its own mix of these faults, often at the very step in which a view is issued:

| Part | Faults |
|---|---|
| Network | Loss, delay, repeats and reordering; links broken one way or both; partitions, with the manager on either side |
| Processes | Crashes, up to all at once; pauses, also in the middle of a read; SIGTERM; drains |
| Disks | Unsynced writes dropped; old, empty, slow and overloaded disks; `node lost`, and the node's return |
| Clocks | Rates at either end of the stated ±1%; one node's time of day off by up to a year; all slewed or stepped together |
| Manager | Its majority lost at any step, with a batch of views in doubt, or told to only some nodes |
| Arbiters | Most of a chain partitioned from the leader, with each arbiter on either side or both; crashes; changing witnesses |

A disk is spared only if it is the last of a current view to have kept every write.

These are the other stories. The letters and numbers name [rules of the protocol](../docs/design/protocol.md).

| Story | Seeds | What happens | What must hold |
|---|---|---|---|
| Pipelines | all | Clients pipeline requests, and retry as stock libraries do (P1 to P5) | What succeeded is in order and applied once. What was refused is absent |
| Managers that forget | 1 in 2 | Three managers, on a small model of Raft, crash and return on old or empty disks. Witnesses change and lose their notes (M3 to M5) | A leader has every committed entry, unless the witnesses forgot too. It then raises the alarm once a node knows better, and a rebuild keeps every promise |
| Faults that do not end | 1 in 8 | Nodes and managers die for good, or the leader stays partitioned | Writes resume within 10 s |
| Old disks | 1 in 8 | Everything stops, most nodes start on old or empty disks, and the true disks turn up late | No node drops the last copy of an acknowledged write, unless it has set it aside (C7) |
| Damaged logs | 1 in 4 | Crashes and power failures spoil log records (D4) | The main story's checks hold. A log waits only if no member can show what has committed |
| Restarts from most disks | 1 in 8 | The power fails under `restart-from=most`, and some nodes stay away (C8) | The main story's checks hold |
| An operator | 1 in 8 | Amid faults, the lease, `replicas` and `min-replicas` keep changing, and lost nodes are forgotten (L7, L8, M8) | The main story's checks hold, and every chain reaches the last sizes |
| The feed and erasing | 1 in 4 | One client follows the [feed](../docs/use/feed.md) from any replica, while another [erases](../docs/run/erasing.md) a player | The reader gets every committed entry once and in order |
| The time of day | 1 in 16 | Clocks drift, creep and jump while nodes restart, and are wrong at a start of all (E1) | No rental ends early, and drift alone causes no doubt |
| A chain's end | 1 in 64 | A chain goes on without one disk, and then splits, retires or goes. That disk returns, whole or damaged (C9) | Its writes are kept, and their slots are halted. A needless copy is dropped |
| Managers rolled back | 1 in 8 | A chain changes behind partitions. The managers then return to any earlier state, and hear only the nodes that know no better (M11) | No view takes the number of one that has opened |
| Proven exits | 1 in 128 | Watchers prove crashes, some after the node is back, and firewalls refuse connections to nodes that run. Then managers forget (L13) | Only a process that has ended loses its promises, and it costs its chains no lease |
| A namesake | 1 in 256 | After a rebuild and a split, a disk returns with an earlier chain under the new chain's ID (M12) | That copy is set aside whole, and halts nothing |
| Rare cases | 1 in 256 | One of six cases that chance seldom brings, such as a takeover while the witnesses change (C3, L8, M4, M11, V7) | The main story's checks hold |
| A late mount | 1 in 128 | After a power cut one node starts on an empty folder, and the others on old disks (C3) | The main story's checks hold |
| Shared clocks | 1 in 32 | Machines run several nodes, and under half have a wrong clock. Right ones die, and then all boot one by one (E1) | No rental ends early, and no node asks for the operator |
| Stepping aside | 48 of the first 768 | Disks stall or stay slow, links lag and nodes pause: alone, all together, at the floor, and amid an outage, faults, moves and regions (A1 to A8) | Only the late node leaves, no write is in doubt for that, and it returns after its term with no copy |
| Three regions | 1 in 64 | Round trips take up to 240 ms, and a region is partitioned or killed. Then a region turns slow, or a node loses large packets | Distance makes no node look sick (M9), the other regions serve again, and a member that stops its chain stays out (M10) |
| Splits and merges | 1 in 128 | The number of chains keeps changing amid faults and transfers (S1 to S9) | A slot has one owner, which has all that clients have seen. Moves end, and every wallet is exact |
| Moves with setbacks | 1 in 256 | A split meets damage, a full disk, a flood of writes, and an operator who keeps taking it back (S2, S10) | It waits, is called off or catches up, and a slot still has one owner |

To play the last story alone, run `go test ./internal/lab/sim -run TestMoves -move-seeds 1000`.

## What is checked

- **All six [promises](../docs/use/promises.md).** Porcupine checks each account, and all goods are accounted for. No replica answers a
  read once a view without it has opened. In a manager outage, a chain with one or two silent members keeps its leases,
  and a view that any node holds reaches every replica.
- **[Expiry](../docs/use/expiry.md).** No replica shows a rental as gone before its deletion has committed. With at most one wrong
  clock none goes early, and a recovered chain deletes what is due.
- **Recovery.** In some seeds, balancing must end, and the chains must outlive the death of as many nodes as they can spare.

## Larger clusters

`TestTheMomentAtFullSize` runs 400 chains on 2,000 nodes and 100 machines. Four machines die, and the manager loses its
majority for ten leases, while at least 30 chains have members in two different views. Whole chains must serve, short
ones must refuse writes, and no healthy member may be removed.

`TestSeedsWithManyWitnesses` plays seeds on twelve nodes, where one survivor takes over with no operator (V7, M11).

## Catching seeds

A mutant first tries its seed in `testdata/catching-seeds`, which `-long -remember` brings up to date, and then seeds that play
the same stories. Most are caught in the first few hundred.
