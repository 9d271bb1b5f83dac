# A chain's end

**The problem.** Testing of `07516e4a` found four bugs with one cause: a retired chain ended outside the rules that guard every other copy.
Its [last true copy was erased](bugs/handover_true_disk_after_move.md), [empty folders ended it](bugs/handover_retired_feed_given_up_at_once.md),
[its damaged log waited for good](bugs/handover_gone_chain_damage_never_mended.md), and [a restore did not know that it had existed](bugs/recover_gone_chain_hides_transfers.md).
The simulator had seen none of them, because its nodes never said that a feed had run out, so no chain there ever went. Rule C9 is the answer.

## Which chains a returning disk halts

| Option | Why, or why not |
|---|---|
| Every chain that has been in a move | Needs no record, but one disk would halt all of a cluster that has grown |
| Copy the source's gaps to the target at each move | Positions mean nothing in another chain's log, and the lists would grow with every merge |
| Mark each gap with the slots that leave, as the managers record a move | Misses a move that only a rebuild finds |
| **Have a gap name the slots that its chain had** | Chosen. It is written once, and holds through any number of later moves |

The heirs' halt is stored as their own `Rivals`. So the map, status, `node forget` and the ban on moves needed no change, and the halt outlasts a leader.
While a chain that has moved has rivals, the planner reads every cell in every round, since an heir may be in any.

A gap of `07516e4a` names no slots. For a chain that a split made, it stands for all slots from the chain's first on, which may halt too many.
For any other it stands for the first and the present slots. That misses slots which the chain gained before the gap, and gave away after it.

## The other history of slots that have moved

Choosing the returned history restarts only its own chain, which then drops the moved keys as leftovers. To move them again would mean undoing later
moves and the heirs' writes. To refuse the choice would leave the keys unreadable. So the copy writes its state to `aside/` first, as one in doubt does.
It does so once for each run of its node.

A wrong guess: that the managers always know where a rival's log ends. A copy that is being set aside does not say, and one with no room for the file
never would. Until it does, all of its chain's gaps count.

## A retired chain with empty disks

A fixed wait only moves the bug, and a new command was more than the case deserves. `picket node lost` is already C3's word, but a node's next report
withdraws it, so all members would have had to be off together, with their other chains. The chain now remembers the word for each node (`WrittenOff`).
Without an operator it goes once each empty node has run for longer than its feed keeps anything, by that node's steady clock.

## What is weaker than C7

A chain that has gone has no members to ask. A whole copy of it is dropped on the map's word that the heirs are whole, and a damaged one without even that.
Neither has a write that the chain did not hand over to an heir that was whole. But if that heir has since lost every disk, an older copy of its keys goes.
