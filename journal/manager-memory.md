# How a manager remembers (M3), and what happens when all have forgotten (M5)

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
  quorums need not meet. Each manager now writes to the old and the new list until every other manager holds the new.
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

## What it does not cover

Both other managers are needed until `picket init` has named the witnesses, and whenever half of those are away.
A manager's old disk goes unnoticed if every holder in the quorum that it reads has forgotten too. M4 is then the last guard.

## A wrong guess

M4's check first ran on every manager. In the first outage tried by hand, the surviving follower had missed its leader's
last commit, found the nodes ahead of it, and advised wiping the managers. Only a leader raises the alarm now
(`TestFollowerBehindTheNodesRaisesNoAlarm`).
