# Keeping reads through the moment

A member needed a promise from every chain-mate to answer a read. So when a node died along with the managers' majority, nobody could
remove it, and its chains refused reads for the whole outage, though four members of five were healthy. With 400 chains on 8 nodes,
`drill moment` showed 150 chains still reading; on separate machines up to 286 of 400 stopped. No answer was wrong, but this is the
moment that the store is for.

## Why it is hard

Four members cannot tell a dead mate from one that is cut off together with the managers. In the second case the managers may carry
the chain on with that one member, as promise 1 wants, and the four would serve old values. So whoever lets the four read and whoever
lets the one take over must have a process in common. The only question is which processes those are.

## The options (reasoned)

| Option | Reads in the outage | A lone survivor |
|---|---|---|
| `min-replicas` 2 by default | with one member silent, but not a zone's two | waits for an operator |
| A majority of the members grants the lease | with two silent | never takes over, nor do two |
| Any one manager stands in for the silent | while one manager lives | needs *every* manager, so one dead manager stops it |
| Most witnesses stand in | with no manager at all | needs half of the witnesses: with five nodes, it outlives four of the five |
| **Most witnesses, and one manager too where witnesses are few** | while those live | needs half of the witnesses, or every manager |

The last is rules [L5, L6 and V7](../docs/design/protocol.md#leases). The witnesses were there already for M3, spread over machines and zones.
From nine witnesses on, four dead members leave most of them, so the managers are not needed. From six to eight nodes, a finer rule
could sometimes do without a manager too; it did not seem worth a third case.

A failover that keeps three members is untouched, since a lease from the arbiters still needs the promise of one of those three.
A view names its arbiters, because a member that is cut off would otherwise count on witnesses that the managers have since replaced.

## What a model showed first

Before any code, every state of a small model without data was searched: one lease holder, exact clocks, three or four views, and one or
two deaths or restarts. That was up to 64 million states a run, and in none did a lease outlive the opening of a later view.
Dropping or loosening any of 15 clauses gave a violation. These are the ones that look needless, with what goes wrong without each:

- **Count only proven members.** A view that keeps two and a newcomer has three, but a member of an older view never asks the newcomer.
- **Mind the members that earlier, unopened views left out.** They were never fenced, since those views never opened.
- **Bar the arbiters of every view that may be in use,** and not just the newest's.
- **A restarted arbiter needs a leader's word, confirmed after the restart.** Its disk may be old, and so may a deposed leader's state.

## Where the code departs from the model

- **The arbiter does the waiting, not the leader.** In the model the leader counts who holds the bar, and then waits a whole lease.
  That would have added a second to every takeover, though dead members ask for nothing. Here an arbiter answers once its own last promise
  for that chain is over, which is usually at once. That answer stays true, so a late one is harmless. In exchange an arbiter that has just
  started must assume that it promised, as a replica does in L3. The leader keeps a clock only for a witness that is declared lost.
- **Members ask only after four unanswered asks, and not at a refused connection.** The manager has usually removed a dead member by then,
  so an ordinary crash sends nothing new and binds no arbiter. The lease still has a third of its time left.
- **Bars travel by calls from the leader, and not in the map.** Witnesses and managers then have one code path, and no report changes.
- **A chain has at most two sets of arbiters,** since they change only after an open view.

The model was not run again with these. The simulator, which runs the code itself, is what checks them.

## Passing views on

In one run 58 chains stayed on an old view that a node outside them had replaced in its map. Sending it to the members would have every
node that holds it call every member, which is millions of calls at 2,000 nodes. Going through the witnesses would give each of them 2,000 connections.
Instead a node with no leader asks one other node for newer views, four times a second, going round them in a random order. Every node then serves about four calls a second at any size.

## Measured

On one shared 32-core machine, one run each, with default settings.

| `drill moment`, 400 chains on 8 nodes | Chains reading, before | Now | The longest that a read was held |
|---|--:|--:|--:|
| One node dies just after the majority goes | 150 | 389 | 149 ms |
| Two die just before it goes | not played | 385 | 96 ms |

No read of a clean key was refused. The chains that are missing had lost their tail while the probe's own key was being written (R2).
With the new views told to one node alone, the 88 changed chains that it was not in had them 1.5 s after the majority went.

A lone survivor of five took writes 1.1 to 1.5 s after the others were destroyed (`drill survivor`). Two members took over from three
that ran on and kept asking the witnesses in 2.1 s (`drill takeover`): that is the price of the bar.

**In the simulator,** 32,000 seeds passed. In 5,222 a view left out a running member after a bar (373 with witnesses alone, and 499 while
they were changing), in 2,379 a chain with silent members had to keep its leases through an outage, and in 2,024 a view came from outside its chain.
Each of 29 mutants of these rules is caught, within 2,300 seeds. The clause that arbiters change only after an open view is caught by a check of the clause itself:
without that, 5,000 seeds showed no harm, since it takes three unopened views in a row and two changes of witnesses.

## Wrong guesses

- I expected the simulator's check that whole chains serve to catch nodes that ignore views from outside. It passed 5,000 seeds without that rule,
  since most half-told views are short of a member and owe no writes. The spread of views now has a check of its own.
- Each round first drew its node afresh. With one replica running and one node in ten that held its view, the simulator found a seed in which
  40 draws all missed. A node now asks every other before it asks any again, as SWIM does with its probes.
- `drill takeover` first restarted all five witnesses outside the chain, and passed even when arbiters were briefed with no bars.
  Three of the five had just joined the chain, so the managers most likely stored a newer bar and spread it. It now restarts only one of those three.
- `drill moment` excused a dirty key only after an INDOUBT reply. When two nodes die, some chains lose their head along with their tail, and the write gets
  no reply at all. One run failed on two such chains. An unanswered write to a head that died now counts too, within the same time limit.

## What it costs, and what is left

- With nine or more witnesses, a takeover now waits while over half of them are away, even if every manager runs. Before, it did not.
- A restarted or lost member is taken to have stopped, without waiting for its promises from the arbiters. That rests on one process to a name, and on `node lost` being true.
- Keys that a dead tail left dirty stay unreadable. Hot keys are the likeliest to be hit.
- The load on witnesses in a large outage is only reasoned: a lost zone of a 2,000-node cluster would send each about 10,000 small requests a second.
