# How a manager remembers (M3), and what happens when all have forgotten (M5)

## The decision

Others remember how far each manager had got. A quorum for that, to write or to read, is **every other manager, or one other manager and most
witnesses**. The witnesses are known by name and follow the living, also while a manager is down. Managers that wait take `picket node lost`.
One old disk is always caught before it votes. Several at once are caught by any witness that runs, or else by the nodes afterwards (M4).
[The last section](#when-the-guard-did-more-harm-than-good) says why a stricter rule was given up, and [two-histories](two-histories.md) what happens when data has been lost.

## The problem

Raft trusts each voter's disk. Let m1 and m2 store a view while m3 is away, and then put m2 back on an old
disk. m2 and m3 are a majority that has never heard of that view, and may give its number to other members.

This is seen, not only reasoned. `TestLeaderThatForgotRaisesAnAlarm` plays it with the witnesses' notes destroyed,
and the two elect a leader within a second. With the notes, `TestManagerThatForgotCannotMakeAMajority` plays the same
story, on an old disk and an empty one, and nobody leads until m1 is back.

## Where the rule as first written had to change

All reasoned, except as said. No second design was built.

- **An empty disk does not know who the witnesses are.** The list is in the Raft state, which may not be read before
  the floor is known. So the note carries the list, and any other manager hands it over.
- **Changing one witness at a time is not enough.** A manager that catches up can skip several lists, and then two
  quorums need not meet. Each manager writes to the old and the new list until a quorum holds the change.
- **Pre-votes must not be dropped for their term.** Let A's floor be term 6, and B be in term 5 with the better log.
  A drops B's pre-vote for 6, B refuses A's for its log, and neither moves a term: no leader, for good.
  A pre-vote binds nobody, so only its log is checked.
- **A heartbeat waits only for the term.** It claims nothing about the log, and a slow sync would otherwise depose a leader.
- **Notes name their group of managers**, or the witnesses would hold rebuilt managers to their predecessors' floors.

## Replacing a manager

A change of Raft's configuration would also change what "every other manager" means, and M3 would need a second
argument. So the names are fixed, and `picket manager replace` commits a new *address* for one. To Raft and to M3, the
newcomer is a known voter with an empty disk. The price: three managers cannot become five, short of a rebuild.

The others refuse the old address, but that is a second line of defence. The first is the operator's word that the old
process is gone. `TestReplace` showed the gap: the old process, started just after the command, got its floor from a
follower that had not yet heard of the commit, and then ran on. Now a command returns after a further entry has told the
followers, and a manager that most others refuse stops whenever it finds out, not only at start-up.

The same test found that nodes heard of the new address only with the next answer to a heartbeat, and so never if the
other managers stopped first. Five of six batches of eight runs failed; with the address sent at once, 90 runs of 90 pass.

## Rebuilding

Two ways were weighed. Adopting the newest view that any node reports would pause nothing. But the newest view may
still be on its way, restarted nodes know no view at all, and who is proven would have to be worked out anew.
Instead, each chain gets a view that fences everyone, and C3, which is checked already, does the rest. The price is
one short pause, in an event that should never happen.

That view must outnumber every view ever issued. A view's number is never above the version of the map that issued it.
Each node keeps the settings, the nodes' names and that version, to within 10,000, on its disk. The rebuild starts at
least a million higher. `TestRebuildAfterEveryManagersDiskIsLost` does it twice in a row: under traffic, and after
everything was killed, with one node on an old disk and one lost.

## What it costs, measured

A round of changes commits in 15 to 45 ms for 55 to 345 chains, with encoding, the log and the notes
(`commit=` in the leader's log; nine nodes on one busy machine). The notes' share was not measured apart.

## When the managers forget together

**Measured.** Copy all three managers' folders, have each member of a chain replaced in turn, write a key, stop everything, put
the copies back, and start the managers before the nodes. The key had its old value, and status said that all was well. Two
empty managers beside one that had been away did the same. `test/forgetting_test.go` plays both, and failed on both.

Each of the two guards had a hole.

- **M3** took "every other manager" as a quorum for reading as well as for writing. Any two quorums do share an acceptor, but here
  that acceptor is a manager, whose disk is the very thing in doubt. The witnesses were asked too, but one that refused the
  connection counted as heard, so starting the managers first was enough.
- **M4** compared the view that a replica *knows* with the leader's. A restarted replica knows only what the leader has just told it.

The options, all reasoned:

| Option | Verdict |
|---|---|
| Only compare the views in the reported logs | Needed, but not enough. A node may have dropped its copy (C4), a member that was cut off all along needs no recovery to serve again, and the evidence is gone once the number has been used again |
| Need most witnesses for every write of a note | It closes the most, but four dead nodes of five would then freeze the managers, and one survivor could not carry a chain on |
| Need most witnesses for every read | A single manager could not restart while nodes are down, although the two others know all that it needs |
| Need most witnesses, or else every other manager at a floor of its own | Chosen then, and since given up. The price is that two managers which restart while half the witnesses are down must wait |
| A flag to trust the disks, as the way out | A second procedure, and one that rests on a guess. A rebuild needs no guess |

The price cannot be avoided. Let one member of a chain run, with the others and most witnesses silent, and let the managers restart.
Either the others are dead, or the member was cut off long ago and the managers' disks are from before that. All that the
managers can hear is the same in both cases, so they must wait in both, or be wrong in one.

Looking for siblings found four more, and each has a rule now. A witness whose disk was wiped voted for a floor of zero.
A starting manager wrote its old note to such a witness, which hid the wipe from the next start. The alarm lived in one leader's memory.
And once forgetful managers had passed the old numbers, a node that came back with the only true copy would have been told to drop it.
Timelines, as in PostgreSQL, tell two uses of one number apart. A node writes its own in the background, at most four times a second, so no failover waits for that.

**A mistake on the way, measured.** Status first showed the alarm as soon as the leader saw the evidence. The test then killed everything,
and in 5 runs of 12 the entry had not committed, so the next leader knew nothing of it. Status now shows only a committed alarm.

## Under the simulator

The simulator could not have found this bug, since its manager never forgot. M3 was also woven through the calls and the locks,
so its decisions moved to `internal/protocol/notes`, which does no I/O. The Raft library has goroutines and timers of its own, so a
small model stands in for it. The managers' faults are a second story with its own random draws, which leaves every
earlier seed exactly as it was (the traces of ten seeds were compared).

What it showed, all measured:

- **The bug, put back as a mutant,** is caught within the first two hundred seeds.
- **A new one.** Two seeds in 20,000 gave a term two leaders. A manager had taken its floor's term onto an empty disk, and so had the term
  but not the vote. When its acceptors later forgot, its floor fell below that term. The disk's term now counts toward the floor.
- **A rebuild cannot open a chain that never had a view.** It is right not to, since such a chain looks just like one that has lost its data.
  The runbook says so, and the story's faults begin once every chain has served.
- **The simulator's own mistake.** Its first test for "no manager may lead" forgot that a manager also refuses *itself* below its floor.
- **Checks on outcomes alone were too weak.** Two mutants of the change of witnesses passed 6,000 seeds, and a third took 3,900. Asking of each
  Raft message whether a restart *would* find its note caught all three within 800.

## A wrong guess about the alarm

M4's check first ran on every manager. In the first outage tried by hand, the surviving follower had missed its leader's
last commit, found the nodes ahead of it, and advised wiping the managers. Only a leader raises the alarm now
(`TestFollowerBehindTheNodesRaisesNoAlarm`).

## When the guard did more harm than good

**Measured on `622ca45`, from outside.** With three nodes of five dead, two managers that restarted on sound disks never voted again. So did all three after a restart
with the nodes on new addresses. A dead node kept its seat, so a zone's loss long after froze the cluster. And the way out that status advised, a rebuild, threw away
the views, which alone knew that two copies were stale. The guard against several disks going back together had made an ordinary restart lose a write.

| Option (reasoned) | Verdict |
|---|---|
| Only drop witnesses that have been away for 10 s | Mends the zone. A restart within those 10 s, or after a blackout, still waits for good |
| No witnesses: any majority resumes | Simplest, but one old disk beside a manager that was away forgets a view |
| Ask the witnesses that answer, and need no number of them | Never waits, but one old disk and one partition forget a view |
| Wait a few seconds for the witnesses, and then trust the managers | A timer that protects only against nodes that start a little late |
| **One quorum for reading and writing** | Chosen. It deletes the managers' own notes and a rule. Three old disks that start before every node now get as far as M4's alarm |

What is left must wait: a manager and half of the witnesses gone within 10 s. The two that remain cannot tell it from one of them being old, and V7 would
hold the takeover anyway. So `node lost` now reaches managers that cannot commit it. Each keeps the word in memory, and the change of witnesses that follows makes it last.

**Changing witnesses while a manager is down.** The first rule needed every manager for that, so after the loss of a zone the seats froze, and one more death froze the cluster.
A change now needs only a quorum: the old witnesses point a restart to the new. My first draft of that was wrong, and so were the next two (found by reasoning, not by a test).
A run may leave a change on one acceptor and die. The next run, which never sees it, uses the same number for another change. A restart that hears of the stray one first
then takes the true one for old news. Outbidding a stray panel on sight, as before, works only if every manager is seen. So each number is now reserved at a quorum before it is used, as a Paxos ballot is.

**When a witness goes.** Each change costs every chain a view, since views name their arbiters, so a witness may be away for 10 s. But a change that is due anyway drops all who are away.
Without that, a zone that is lost just after a quick repair still froze the cluster; the simulator's mutant of it shows that.

**A leader that the nodes cannot reach (M7).** Stepping down when most nodes are unheard would hand the lead round for ever when they are really dead. The managers already call each
other four times a second, so the reply now says how many nodes each has. The lead moves only toward more nodes, and only while a chain is in trouble, so an overloaded leader that has dropped a stream stays.
Relaying the nodes' reports through a follower would also cover a cut-off manager beside a dead one, but it is a second path for everything.

**Measured,** one run each on a busy shared machine, from the fault or the restart until every player had been paid again (`test/resuming_test.go`):

| Story | `622ca45` | Now |
|---|---|--:|
| Three nodes die, and both followers restart | never | 0.2 s |
| Everything restarts on new addresses, with three managers or two | never | 1.2 s, 1.3 s |
| A zone is lost just after a node was replaced | never | 1.2 s |
| A manager and three nodes die, and the operator says so | `node lost` hung | 0.1 s after the command |
| The leader is cut off from the nodes, and one dies | never | 3.7 s |

**Stated, not mended:** a chain that is barred when the majority goes reads nothing until it is back. A bar could name the members that the takeover keeps, and arbiters could go on
promising to those. But a second takeover of the same view would then need a second kind of bar, and V7's argument would have to be made again, for a window of a few milliseconds.

[The promises](../docs/use/promises.md#limits) state exactly what is not covered.
