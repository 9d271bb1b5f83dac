# Limits that no fix removes

The documents list these limits. Each was looked at again as a possible bug. All of this is reasoned, unless it says otherwise.

**A false `picket node lost`.** A node that is off for good and one that is cut off, with the only copy of a write, look the same from everywhere else.
The command exists to say which. If it is wrong, two histories have been acknowledged, and purchases cannot be merged. The chain halts when they meet, and an operator chooses.

**`restore --chain` loses about the last second.** It is for a chain whose every disk is gone. Only acknowledging each write after the archive has it would close the gap, and that makes the archive a sixth replica.

**A plain write or an EXEC can apply twice.** A client that sends `INCR` again after a broken connection, and one that means to add two, send the same bytes. Only an ID tells them apart, which is what TXN adds.

**A request ID holds for one hash tag.** An ID is kept by the chain that applies it, in the same entry as its effects. Refusing it on every other chain would need them all to take part in each purchase,
so that any chain in trouble stopped the rest, against promise 4. A retry has the same keys, and so the same tag. To pay a receipt to only one player, [claim it by a transfer](../docs/use/commands.md#request-ids).

**An EXEC after a reconnection is unguarded.** On the new connection, MULTI and EXEC look exactly like those of a client that never sent WATCH. Redis is the same.

**A read may show a key past its deadline.** Expiry is a logged delete, so that no replica's clock can make a key go and come back. A chain that cannot commit could only refuse such reads,
and a replica would have to decide that by its own clock. Writes, and so every REQUIRE, see deadlines on the dot.

**A key in flight at a silent tail is unreadable while the managers have no majority.** In one history the tail committed the write and served it before it was cut off. In the other it never got it, and turns out
to be the only survivor. The other members hold the same bytes in both. The old value is stale in the first, and the new one is later undone in the second.

**A write that reaches the head just after a member has gone gets INDOUBT.** The head cannot know of a cut before it has missed something, and once it has passed the entry on, it cannot take that back.

**One stolen server key reads and forges everything.** Replicas must read and write all data, and the protocol assumes that nobody lies. Replacing the CA revokes a key, with no restart.

**Any user reads every key, and backups are not signed.** The users are a game's own back ends, and the backup's location is trusted as the disks are. Rights for each key, and signatures, would be new features.

**Names can be crafted to share a place.** That makes one page of a scan long, and no answer wrong. A secret seed would change every key's place on disk, and the scan cursors.

## Slow, but never wrong

None of these loses a write or gives a wrong answer. None was run again, and each could be made smaller by work on speed.

**Writes resume late on very slow disks,** after [14.4 s at 200 ms a sync](election-timers.md). A vote, a bar and a view must each be on disk before anyone acts on it, one after another, so any bound on the time assumes one on a sync.
The limits of promise 4 state that bound.

**Requests failed for a minute after a power cut at full size,** while the nodes loaded their keys. Every chain took writes within the 10 s, and a failed request can be sent again.
[The mend](warm-mates.md) was measured on five nodes. Whether it is enough at full size is not known, since that takes over a hundred machines.

**Clients that all give up before their turn are not served.** A client that has closed with a FIN looks like one that has only stopped sending, which must be answered. So [its one request is run](impatient-clients.md#not-solved), and if the queue is longer than
every client's patience, nobody is left to hear the reply. A TXN's repeat gets that reply. Refusing requests would shorten the queue, but load is promised to be no reason for that. A client that resets, as the Go client does, has its waiting requests dropped.

**A node that is only sometimes slow stays in,** and so does a sick one once a fifth are out. Within any window, a node that will be slow again looks like one that was busy once.
[Quicker verdicts were tried](sick-nodes.md#busy-is-not-sick): they removed healthy nodes, and so spent the copies that promise 1 rests on. An operator can drain such a node.

**A whole chain's replies wait behind a failing chain's on one connection.** Redis's replies carry no ID, so their order is all that matches them to requests. The wait is bounded, and other connections have none.

**A read of a key that is being written can get `UNAVAILABLE` in a failover, and a write `INDOUBT` when its head is dropped or its link is closed,** as by fewer `replicas` or a retired CA. Both answers are true, and a TXN's repeat settles the doubt.
Only the tail knows that key's fate, and a node that has lost its link or its place is not told the write's. A former head that [never answered at all](bugs/core_former_head_owes_reply.md) was a bug, and is mended.

## Checks that seemed to excuse a bug

**`TestRandomDamageOnEveryReplica` went by the store's own holes.** It now also compares those with the bits that it flipped, and fails if a store gives up a key whose bytes are sound. What it only logs is what no store has.

**The simulator keeps a leader that has forgotten from using a view's number again.** It does so in the story that also wipes nodes, since no promise holds after a fork. [Another story](notices.md#the-simulator) keeps their disks, and has no such excuse.
The simulator first checks that no node had told the leader better. `TestNeitherOfTwoHistoriesTakesWrites` covers what follows a fork.

**The audit starts each episode on a whole cluster.** It wipes up to four nodes, which is within promise 1 only if every chain has five members. What happens otherwise is [a limit](bugs/known_removed_member_no_survivor.md) with a script of its own.
It asks little of whole chains in an outage, but `moment` asks it of every request.

**Four rules were said to have no test that fails without them.** Each was broken in turn, and a test did fail:

| Broken | Fails |
|---|---|
| The wait after a start (L3) | `TestAStartedReplicaWaitsOutTheLongestLeaseOfItsView` |
| The longer wait for a lost witness (L7) | `TestV7ALostWitnessIsBoundForTheLongestLease` |
| Reserving a panel's number (M3) | `TestEachRunOutnumbersThePanelsOfTheLast` |
| Keeping a reply's buffer until it is written | `TestLargeRepliesOfDifferentClientsDoNotMix`, in five runs of five under the race detector |

Of the three faults planted in the store, [two have tests, and the third changes nothing](independent-check.md#the-rebuilt-store-read-by-someone-who-did-not-write-it). They were not planted again.
