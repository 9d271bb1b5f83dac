# The protocol's tuning and rare cases

These clauses are part of the [numbered rules](../docs/design/protocol.md), and code cites them by the same numbers. They are kept here because
only someone who changes that code needs them. Unlike the rest of the journal, this file describes the present: change it with the code.

## V3

A node that knows of no leader asks another node for newer views four times a second, going round the nodes in a random order.
An answer has at most 512 views. In a cluster of over 64 nodes, the asker then sits out a turn for every 16 views that it got, and one for every 500 nodes.

## L2

The lease clock is `CLOCK_MONOTONIC_RAW` plus the time suspended.
A read's check may build on a reading up to 10 ms old, unless the time of day hints at a suspend since.
A member that has no lease does not take one up that would end before its next ask.

## L5

While one or two mates have left four asks unanswered, a node asks each arbiter eight times per L, in one request for all its chains.
In a cluster of over 64 nodes, it repeats a request only three times per L.

## L10

A node withdraws the promises of a replica that leaves a tick waiting for 50 ms, so that its mates can find it silent.
A tick that itself lasts for L has cost the node all its leases, so the node answers no ask until it ends.

## L12

A member asks a mate for itself while any of these holds:

- The mate's promise does not stand.
- The view is not open, or is not known to both.
- An entry has waited a beat for its commit.
- The member's own keys are not loaded.
- The mate's disk is nearly full, or its node has refused a connection.

A lost or overtaken withdrawal (L11) costs one round of such asks, by the chains that the two nodes share.

## W5

Between regions, each write has a question at once, and a manager in the head's region may answer it. That manager answers once most managers,
the leader among them, have been in its term since the question came.
It keeps asking them, and dates each answer just under half of the quickest round trip after it asked.

With `short-chain-writes=always`, only a view of one or two members of five, or of one member of fewer, waits for the map to show that C3 would
no longer ask earlier members. It waits for no more than a lease.

## W6

The horizon starts at the cluster's creation, or the chain's time if that is earlier, less `request-retention`.
A new head that finds it far behind makes its first raises early.

## R6

The tail stands still while it is being asked, and its members report over 32 dirty reads for each entry that it commits. Since it answers
again unasked, a hot key's reads wait for one round trip in each period, and its chain's writes wait for half a period more.

## C3

If no disk is missing, absent members (C6) whose logs end within 1,000 entries below the log that C3 chose follow it too, since machines lose their power seconds apart.
A chain that would restart with three members or fewer waits three leases for them. No safety rule rests on either.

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

## M9

- Each node reports the quickest answer to its asks (L1) from each other region. The manager stores each pair's median, once it is off by a sixteenth and 2 ms. Until it has any, it assumes 280 ms.
- The leader lets a round trip's reports gather before it decides, or up to four while views are opening.
- Of two managers that pass each other's pre-vote, only one stands. One that grants a pre-vote adds its term to the note (M3) at once.

## I1

- A starting node stops only if most of its `--managers` run another cluster. One with no cluster joins that which most of them name. After 1.5 s fewer will do, unless another contradicts them, or most of `--managers` are not among their peers, by name or by what that resolves to.

## I3

An operator's command fails if the manager that answers lists its own address as it was given, but not most of the others, by name or by what that resolves to.
It also fails if most addresses are silent and are not the manager's, while that manager has a majority. If the manager has none, or does not name its peers yet,
the client stays unbound: a command waits, a backup fails, and `picket status` says first that this may be another cluster.

## I8

A node still dials a doubted address itself, with a greeting that is accepted only by a node which finds its own managers in it.
For a node that has a leader, only a manager's process counts, and not its address†.

A manager's folder also keeps its `--peers`, and so can tell if most are new at a start.
If the addresses are new, those that `picket manager replace` gave until then are void†, and meanwhile nodes are told of no replacement that does not take the manager's note†. An empty folder takes all this from the others, and hands out no map older than theirs was then. It ends when no member's address is doubted.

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

## T3

The 15 s count from when the delivering head first hears that the half must wait. A half that waits in this way gives up at once if an older transfer's delivery to its home
is waiting for goods that it has taken. It gives up after half a second if a younger one's is, or if transfers are queued behind its window and 4,096 already wait outside it. Those that were queued from the start spend the same half second.
