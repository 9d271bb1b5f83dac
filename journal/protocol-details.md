# The protocol's tuning, rare cases and examples

These clauses are part of the [numbered rules](../docs/design/protocol.md), and code cites them by the same numbers. They are kept here because
only someone who changes that code needs them. Unlike the rest of the journal, this file describes the present: change it with the code.

## Where the rules are in the code

| Rules | Subject | Packages in `internal` |
|---|---|---|
| V | [Views](../docs/design/protocol.md#views) | `chain`, `plan` |
| L | [Leases](../docs/design/protocol.md#leases) | `chain`, `arbiter` |
| W | [Writes](../docs/design/protocol.md#writes) | `chain`, `flow`, `command` |
| R | [Reads](../docs/design/protocol.md#reads) | `chain`, `dirty`, `question` |
| C | [Repair of a chain](../docs/design/protocol-recovery.md#repair) | `chain`, `plan`, `lineage` |
| D | [Damaged disks](../docs/design/protocol-recovery.md#damage) | `store`, `lineage` |
| M | [The manager](../docs/design/protocol-managers.md#the-manager) | `plan`, `notes`, `manager` |
| A | [Stepping aside](../docs/design/protocol-managers.md#stepping-aside) | `echo`, `plan`, `chain` |
| I | [Identity](../docs/design/protocol-managers.md#identity) | Each one that opens a port or a folder |
| U | [Formats and upgrades](../docs/design/protocol-managers.md#formats) | `format` |
| E | [Time and expiry](../docs/design/protocol-features.md#time) | `timeofday`, `duty`, `command` |
| P | [Pipelines](../docs/design/protocol-features.md#pipelines) | `server/lane` |
| T | [Transfers](../docs/design/protocol-features.md#transfers) | `command`, `transfer` |
| F, X | [The feed, and erasing](../docs/design/protocol-features.md#the-feed-and-erasing) | `store/feed`, `command` |
| S | [Splits and merges](../docs/design/protocol-features.md#splits-and-merges) | `move`, `chain`, `plan` |
| B | [Backups](../docs/design/protocol-features.md#backups) | `backup` |

## V2

To replace a member, the manager adds the newcomer first, and removes the member once that view has opened.

## V3

A node that knows of no leader asks another node for newer views four times a second, going round the nodes in a random order.
An answer has at most 512 views. In a cluster of over 64 nodes, the asker then sits out a turn for every 16 views that it got, and one for every 500 nodes.

A node that knows of no leader takes maps from every manager. It also takes another node's newer map: every eighth time
that it asks, and at once if its own gives slots to a chain that has gone.

## V4

After a star even a proven member may have to truncate its log, since its new head may hold less than it does. That head
never marked those entries, so they have not committed. They are gone for good once the view opens.

## L2

The lease clock is `CLOCK_MONOTONIC_RAW` plus the time suspended.
A read's check may build on a reading up to 10 ms old, unless the time of day hints at a suspend since.
A member that has no lease does not take one up that would end before its next ask.

## L5

While one or two mates have left four asks unanswered, a node asks each arbiter eight times per L, in one request for all its chains.
In a cluster of over 64 nodes, it repeats a request only three times per L.

## L6

One survivor is enough to carry a chain on, so the quorums for a read and for a takeover must overlap. Arbiters give no
promise for a barred view, and its members cannot tell that no takeover has left them out.

## L10

A node withdraws the promises of a replica that leaves a tick waiting for 50 ms, so that its mates can find it silent.
A tick that itself lasts for L has cost the node all its leases, so the node answers no ask until it ends.

A promise may be withdrawn at any time.

## L11

Why L9 to L11 are safe: a promise that is held in a term cannot be withdrawn before the term ends, and every pair's
grant of that term comes earlier. So the giver waits for each grant that the asker can count, which is all that L2 and
L3 need, whatever messages are lost or reordered. A giver that restarts has new terms, and L3 covers the old ones. An
asker that restarts is a new process, and prolongs no promise to the old one.

## L12

A member asks a mate for itself while any of these holds:

- The mate's promise does not stand.
- The view is not open, or is not known to both.
- An entry has waited a beat for its commit.
- The member's own keys are not loaded.
- The mate's disk is nearly full, or its node has refused a connection.

A lost or overtaken withdrawal (L11) costs one round of such asks, by the chains that the two nodes share.

A learner always asks for itself. A replica sleeps only if it has nothing under way and no late mate. The head of a
short chain stays awake for W5.

## W1

A write is long if it takes more than a few milliseconds. The replica's leases and reads go on meanwhile. The head logs
no entry of over 20 MiB, so every entry fits a message.

## W3

No safety rests on how soon a member marks after its sync. A busy node picks the moment, so that keys are dirty only
between two turns of reads.

## W5

Between regions, each write has a question at once, and a manager in the head's region may answer it. That manager answers once most managers,
the leader among them, have been in its term since the question came.
It keeps asking them, and dates each answer just under half of the quickest round trip after it asked.

With `short-chain-writes=always`, only a view of one or two members of five, or of one member of fewer, waits for the map to show that C3 would
no longer ask earlier members. It waits for no more than a lease.

Any member may relay the question to the manager, and writes share questions as in R3.

## W6

The horizon starts at the cluster's creation, or the chain's time if that is earlier, less `request-retention`.
A new head that finds it far behind makes its first raises early.

## W7

A member gives a request up only if it has waited 1.3 s (more between regions: M9), and for that long the chain has
either been unable to commit, or has not committed, applied or run anything.

## W8

A member whose disk is down to its reserve says so in its promises, and to the head after each sync. The manager moves
that member's replicas to nodes with room, where that spreads a chain no worse. Once half of the reserve is gone, only
deletes count as removing, and a learner in that state takes in little new data.

## R1

A clean key may be taken for a dirty one for a moment. In a cluster that spans regions, that happens only beside a
release (S4) or an entry of over 8,192 changes. While a mate is silent, it does not happen, a marker holds up no scan,
and an unproven member sends its readers to an earlier member.

## R3

A read waits one round trip for its answer. A member has at most 64 questions in flight for a chain. Questions to
another region are spread evenly over the round trip.

## R6

The tail stands still while it is being asked, and its members report over 32 dirty reads for each entry that it commits. Since it answers
again unasked, a hot key's reads wait for one round trip in each period, and its chain's writes wait for half a period more.

No safety rests on when the tail stands still.

Between two standstills the tail answers each member's newest question again.

## C1

The source of a snapshot keeps the later entries on disk until the learner fetches them.

A learner whose log still meets any member's log or change feed takes only the missing entries. It is added only when
every member answers it, and L3 would not make it wait.

A node's learners share 8 MiB for their fetches.

## C3

If no disk is missing, absent members (C6) whose logs end within 1,000 entries below the log that C3 chose follow it too, since machines lose their power seconds apart.
A chain that would restart with three members or fewer waits three leases for them. No safety rule rests on either.

A node whose log has been given up may go on running.

## C5

A chain keeps 32 gaps. Unless a node is away or has a log in one, eight of them may be *routine*: every disk that C3 asked for had a log,
and no rebuild came before. The chain forgets routine gaps first.

A disk knows how far its chain was applied because each entry says so. So does a mark that the log writes about a second after an apply.

## C6

- A node that is back keeps its place beyond C6's wait, while it is loading its keys or gaining on the chain. After ten leases of neither, a spare is copied.
  It joins once it has loaded all of its keys, or, if the chain is down to three, those of that chain.
- A cluster is *large* if any node's replicas take over four leases to copy. It evens out replicas, heads and tails only when no place is kept, no node is loading its keys, and no chain has lost
  or regained a member for 60 leases. It then reorders one chain at a time. Any other cluster does sixteen at a time, at once. A drain does not wait.
- A node that is loading its keys and heads over twice its share, as after a power cut, passes the excess on at once.

- The wait is the time that copying all replicas of all absent nodes would take at `--copy-rate`. `node-wait` is five
  minutes by default.
- A chain waits only four leases if it is down to three members of five, or if the node is declared lost, is drained, or
  has come back without its copy. A new leader keeps places for its first two leases. With fewer than three members a
  chain does not wait at all.
- A region is *out* while most of its nodes are away, and for `node-wait` afterwards. Its members' places are kept for a
  day, as long as the chain has three others.
- Members supply missed entries from their [change feeds](../docs/use/feed.md#retention), which grow while a chain is
  short, or else from their logs.
- A learner that has not gained on its chain for ten leases, in entries or in bytes, gets a spare node as a rival.
- A head that asks to leave, or is to be replaced, is first moved to the end of its chain, so that it sees its last
  writes commit (R5).

## C7

Until a copy may be dropped, status says that it is kept.

[`copy.go`](../internal/protocol/chain/copy.go) guards all three ways of destroying data.

A map alone is no evidence, since it calls a chain whole long after the members have died.

A log cannot show whether an entry in a gap was acknowledged or only in flight. The entries before a marker in the gap
are set aside because the head of the view between may have lacked them. A copy that has those entries without that
marker cannot tell, and truncates them. Status reports a problem until an operator removes the file in `aside/`.

## C8

The gap of such a restart is not [routine](#c5).

Each of the restarted members has synced every acknowledged write, so one true disk among them is enough. A member that
is only cut off needs the promise of one of them for its lease, which L3 waits out.

## C9

An earlier release's gap names no slots: it stands for the chain's first and present slots, or, if a split made it, all
from its first slot on.

## D2

The replica asks the other nodes of its newest view and the learners for what it lacks, and then all other nodes.

## D3

Values from before format 7 have no hash.

## D4

A log says twice where each chain's entries end, so a node knows what damage has taken. It passes over entries whose
effects are in the tables.

A lost write is listed in `aside/` by its number.

## M2

If every member still reports, and no majority of them accuses the one that would go, the chain waits three leases for M6 to say who is to blame.
While half of a chain's members say that they are short of CPU, and for five leases after, a member that still reports is removed only after
three leases of unbroken silence. A new leader gives such a node one lease to make its first report.

## M3

- Notes are sent again at least every second.
- Witnesses are known by name, and found at the address that they last gave.
  The leader has them follow the living: one that has been away for 10 s loses its seat, and so does any that is away when another seat changes hands.
  No seat changes hands while a witness has missed two reports and is not yet away, since it may have just died.
- With hashicorp/raft, send whole batches (`MaxAppendEntries` 1024), since a partial one can cut a
  log below its floor. Have the transport wait and redial rather than fail an append, since the
  library's back-off of up to 10 s cannot be interrupted. Skip its check of the entry before an append when that is the snapshot's last,
  which it cannot find. Stop a leader's heartbeats while a write to its disk has taken over 3 s, so that the others elect. Give each entry a checksum.

Acceptors answer even while they start.

The witnesses are up to 15 nodes on different machines, spread over the zones.

All managers together need no node. A bare majority resumes at once, unless half of the witnesses went with the other
manager. It then waits for either, or for the operator's word.

## M4

A move that an earlier rebuild missed raises no alarm if it handed nothing over, or was a merge whose source serves
again, unless the copy is one that the rebuild did without.

## M5

A merge's source that has been restored, and has run beside the target, keeps its slots. The next split passes over some
IDs, which chains that the rebuild missed may have (M12).

## M6

[sick-nodes.md](sick-nodes.md) has the measurements.

- A node complains of a peer that is silent or slow (a slow disk, or late answers). It also complains of a *lossy* link: by the kernel's count, one that has lost
  2% of its packets over the last eight leases, and some in three of them. Loss is held against both ends.
  A node that is in no view is judged for loss against the members of the chains that it follows.
- A node is *quarantined* when most of its peers are *sound* and complain of it, or have found it silent in the last ten leases. A peer is sound unless it is
  quarantined, or most of its own links have had any complaint, from either end, in that time. So when everything is bad, nobody is to blame.
- A call of "slow" counts once it has stood for a lease, or for ten in a large cluster (C6), or for 60 if the node is short of CPU or loading its keys.
- A silence that few share, such as a cut link, must stand for a lease and a half between nodes that both report. The end that all the bad links have in
  common is then quarantined, or, of a lone link, the end that has dropped packets on more links in the last two leases, or else is short of CPU, or else has the worse record. A link that is only slow or lossy costs neither end its place.
- While half of a node's peers are short of CPU, as in M2, it is quarantined only for loss, if it has stopped reporting, or as the end of a lone link that has been silent for three leases.
- Nodes that run are quarantined on at most a fifth of the machines, rounded up. Beyond that, only M2 removes members.
- A disk *hangs* once a write or a read has waited five leases for it, or ten in a large cluster, and at least 5 s. Its node then joins no chain, and leaves each one
  whose other members' disks have not stalled in the last 5 s, however few those are.
- A quarantined node leaves every chain that keeps at least half of its full strength without it, and joins only chains that have less.
  It follows its old chains as a learner, so that its links and its disk go on being tried. Spare nodes take its places as they would a dead node's.
- It is released once it has been *steady* for its whole term: it has not stalled, its disk is not slow, every member has answered it promptly,
  and no link between it and a sound node is lossy.
  The term is three leases, and doubles with each strike up to 192, or up to 24 while too few other nodes are left to fill a chain. After a hundred terms it is tried again
  even if it was never steady, unless something is wrong at that moment. Strikes are forgotten 600 leases after a release.
  In a large cluster a released node takes back the places that are still empty, but is given nothing to even things out for 60 leases, doubled for each further strike.
- A node that has restarted since is let off two strikes, so a crash costs nothing until the third. A node that asks to leave gets none.

A node whose disk hangs leaves its chains only if enough witnesses' disks work (M11).

## M7

Every node keeps a stream open to every manager, and the managers tell each other how many they have. A leader leaves
out a node that has got no report through for 8 s. While some chain is not whole, takes no writes or has a member that
it cannot hear, a leader hands over to a manager that has had more streams for 1.5 s. A leader also gives way if its
entries have not committed for 4 s, while managers that are a majority without it still answer.

## M9

- Each node reports the quickest answer to its asks (L1) from each other region. The manager stores each pair's median, once it is off by a sixteenth and 2 ms. Until it has any, it assumes 280 ms.
- The leader lets a round trip's reports gather before it decides, or up to four while views are opening.
- Of two managers that pass each other's pre-vote, only one stands. One that grants a pre-vote adds its term to the note (M3) at once.

All waits come from the measured round trips, through [`view.Timing`](../internal/model/view/timing.go). Inside a region
nothing changes.

## M10

A member whose chain has committed nothing for half a lease sends each mate a large *probe*, on a connection of its own.
A link is *jammed* once none has passed for 3 s, and until one does. Distance (M9) excuses half a lease at most.
[useful-answers.md](useful-answers.md) has the measurements.

## M11

No view waits for a notice if a witness has reported from a release of format 10.

[notices.md](notices.md) has the argument, and what it leaves.

## M12

Chains get eras from format 11 on. [chain-eras.md](chain-eras.md) says why this needs no random token, and what it
leaves.

## A1

The times of A1 to A8 are for a lease of 1 s in one region, and [stepping-aside.md](stepping-aside.md) says how they
were chosen. A node sends each peer an echo eight times a second, which carries its figures. It judges itself only after
6 s of work.

| It is late for | If |
|---|---|
| A stalled disk | A sync has waited 20 ms, and twice the peers' worst delay of the last 16 s, while most peers have begun and ended one. If a second sync gets past it, it has 500 ms more |
| A slow disk | For 1.5 s its syncs have taken 8 ms more than four times the peers' |
| Slow answers | For 1.5 s its timers and its quickest echo have together taken 15 ms more than four times the peers' |
| Pauses | Three times in 10 s, it or its disk has stood still for 100 ms, and twice the peers' worst delay |
| Starvation | For 1.5 s its threads have waited for a core for 500 ms a second more than four times the peers', and it uses no more CPU than they do |

While the peers wait for cores for over 500 ms a second, the first four limits grow in proportion. Large entries are
allowed their time, and so is distance (M9). A timer that is late while the process is hard at work does not count.

## A2

The node reports at once, and waits for no replica to do so. The manager posts a notice for each of its chains, and then
changes them all in one batch. So a stall that is shorter than a change of view costs no view. A node that is loading
its keys stays.

## A4

A chain that a death takes below the floor takes any learner back. One that has kept a node for its zone or region gives
it up once it has been aside from others for 15 leases (M6).

## A7

While a node is aside, it and its peers probe their disks if they are idle. Its places are kept for 15 leases, and then
as long as C6 would keep a stopped node's.

## A8

After the 60 leases, a cell evens out one chain at a time for 30 more.

## I1

- A starting node stops only if most of its `--managers` run another cluster. One with no cluster joins that which most of them name. After 1.5 s fewer will do, unless another contradicts them, or most of `--managers` are not among their peers, by name or by what that resolves to.

A manager with no cluster gets a node's reports only while that node has no leader, which is enough for M5.

## I3

An operator's command fails if the manager that answers lists its own address as it was given, but not most of the others, by name or by what that resolves to.
It also fails if most addresses are silent and are not the manager's, while that manager has a majority. If the manager has none, or does not name its peers yet,
the client stays unbound: a command waits, a backup fails, and `picket status` says first that this may be another cluster.

A long command, such as `picket archive`, stays with its cluster and ignores strangers.

## I8

A node still dials a doubted address itself, with a greeting that is accepted only by a node which finds its own managers in it.
For a node that has a leader, only a manager's process counts, and not its address†.

A manager's folder also keeps its `--peers`, and so can tell if most are new at a start.
If the addresses are new, those that `picket manager replace` gave until then are void†, and meanwhile nodes are told of no replacement that does not take the manager's note†. An empty folder takes all this from the others, and hands out no map older than theirs was then. It ends when no member's address is doubted.

Until a doubted address is confirmed, a node lists itself in place of a head that has it.

## U3

Any other operator's command need only know level 10, so that an archive outlasts an upgrade. Nodes judge each request,
since connections outlast upgrades.

## U4

A leader whose state is of an older level asks nobody before it commits level 10, since a process that does not know 10
cannot talk to it. Only an earlier release's leader hands out a map of an older level.

## E1

[time-of-day.md](time-of-day.md) has the designs that lost.

- *Votes.* Every answer to an ask (L1) carries the giver's time of day, the time that it trusts, and its doubt. A node keeps each peer's newest for a lease, as a range as wide as the round trip.
  Only the newest of each machine counts. The *voters* are the machines of the views that name the node in its map, and any others that answer, and at least `replicas` if the cluster has so many.
- *Trust.* The trusted time follows the median of those clocks and the node's own, and is exactly its own if the ranges allow. A silent voter may show any time. Where the median is open, as with two against two, the trusted time stays within it. With no peer it follows the node's own clock by at most 1/64 of the time that passes.
- *Jumps.* If the median of the clocks that answer is over 10 s behind the trusted time, or would take it over 10 s ahead of what drift allows, the interval spans both. That ends when the clocks return, on the operator's word, or once most other voters have been sure of the new time for two leases.
  A *quorum* is a majority of the voters, among three nodes at least (or `replicas`). A clock whose own node is sure of another time does not count toward it.
- *Starts.* A node stores its trusted time each minute. If a quorum shows a time over 15 minutes after that, or over 10 s before it, the node waits two leases for a peer's time, and then trusts the stored one. That doubt also ends if the clocks come to within those bounds.
  A node takes no doubt from a peer whose trusted time is before the one that it has stored itself.
- *Newcomers.* A node that is a member of no chain keeps no trusted time. One that has none takes its peers', if a majority of the voters shows or trusts that to within a lease, or if it would doubt it at once. Or else it takes that of a quorum which pins the median down to a lease. Until it has heard all members for ten leases, it still prefers that of a peer in doubt, or an earlier one.
  It takes no quorum's time while a peer that has none *objects* more strongly. A node objects if it has a stored time, and more strongly after a tie of half the clocks against half. A tie holds it off for as long again, up to an hour, unless all clocks come to agree.
  With none, its interval has no start, and ends at the latest clock that it hears, or nowhere if it hears none. In a view of one or two, asks carry the time of day too, so that learners are heard.

## E2

After a long write, later ones wait briefly while a duty is behind.

## E3

A read need not wait for a deadline that has come since it was sent.

## E4

A write's deletes count toward none of its limits. If 1 MiB of them is not enough, the write starts again, and no later
write of its connection and slot passes it. A script that meets a due key which it did not declare starts over with that
key included. The duty passes over a key that it cannot read (D1), and stays behind until that key has gone.

## E5

Releases before format 7 could log half of an expiry. The duty runs once, again after a restore, and again if such a
hash is copied. The state says how far it has got. It passes over what it cannot read, and comes back to it.

## T2

If the head cannot reach the other head, a member of that chain relays the connection.

## T3

The 15 s count from when the delivering head first hears that the half must wait. A half that waits in this way gives up at once if an older transfer's delivery to its home
is waiting for goods that it has taken. It gives up after half a second if a younger one's is, or if transfers are queued behind its window and 4,096 already wait outside it. Those that were queued from the start spend the same half second.

A half that waits is refused at once if an older transfer is waiting for goods that it holds, which ends every ring of
waiting transfers.

## F5

An entry stored by a release of format 8 starts with the age that its date gives it. Cursors, but not `OLDEST`, may
reach two seconds further back.

## F6

Where a restore has renumbered the source's log, the wait for its freeze ends once that log has no such Release ahead.

## S2

The copy waits at a row that cannot be read. While it does not gain on the slots' writes, the source holds those for a
quarter of a second at a time.

## B4

If the restore starts over, the chain's feed begins after that, from format 11.

A half that goes back to the cut with another lost chain's slots (B8) is not listed as standing. A restore that leaves a
chain out names such halves in its feed.

## B9

Transfers leave traces since format 9.

If a second chain has been lost, B4 still takes that chain's traces, and matches the lists of earlier restores by slot.

## B12

Only a partial backup begins sooner, and only if the move has stalled and one of its chains cannot be read. A chain's
own tenure tells of a move's second copy, or the managers do if it cannot be asked.

## A dirty read

```mermaid
sequenceDiagram
    participant C as Client
    participant M as Middle
    participant T as Tail
    Note over M: Has passed the mark for entry 7, which touches the key
    C->>M: GET
    M->>T: Question: what is your commit point? (R2, R3)
    alt Entry 7 has committed
        T->>M: Answer 7, or the ordinary commit point if that comes first (R4)
        Note over M: Applies entry 7, and reads the new value
    else It has not
        T->>M: Answer 6
        Note over M: Applies up to entry 6, and reads the old value
    end
    Note over M: Checks its lease (R1)
    M->>C: The value
```

## A failover

The head of a chain of five dies, and the managers have their majority.

```mermaid
sequenceDiagram
    participant A as A, the head
    participant B as B
    participant E as C, D and E
    participant G as Leading manager
    participant L as Spare node
    Note over A: Dies
    B-xA: Four asks go unanswered, or a connection is refused (L1)
    B->>G: A is silent in view 4
    E->>G: A is silent in view 4
    Note over G: The witnesses store a notice (M11)
    Note over G: A majority stores view 5: B, C, D, E (M2, V1)
    G->>B: View 5
    G->>E: View 5
    Note over B,E: Their leases no longer need A, so reads go on (L2)
    B->>E: The entries that they lack, and the marker of view 5 (V4)
    Note over B,E: Each holds its mark back until its promise to A has expired (L3)
    E->>B: The tail has committed the marker, so view 5 is open
    B->>G: For each group of writes: have you a majority? (W5)
    G->>B: Yes, so B takes the writes
    G->>L: Be a learner
    E->>L: A snapshot from one member, and the entries after it (C1)
    Note over G: A majority stores view 6, with the learner as its tail (V2)
```

| With a manager majority, a chain loses | It goes on |
|---|---|
| one or two members | once half of the witnesses have stored the notice (M11), and L3 allows |
| three or four | once most witnesses have stored the notice, and after a bar. That costs up to a lease more if the members run on and ask the arbiters |
| members that have restarted, or are declared lost | as soon as L3 allows, with no witness |
| members, and too many witnesses for those rows | once enough have returned or been declared lost |

## A transfer

```mermaid
sequenceDiagram
    participant C as Client
    participant H as Home chain
    participant A as Away chain
    C->>H: TRANSFER
    Note over H: Takes the goods, and puts the request in its outbox (T1)
    H->>A: DELIVER, again and again (T2)
    Note over A: Runs its half once, and keeps the outcome in its inbox (T3)
    A->>H: The outcome
    Note over H: Pays out the swap or the refund, and empties the outbox (T4, T5)
    H->>C: DONE or REFUSED
```
