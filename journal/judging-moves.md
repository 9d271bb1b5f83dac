# Judging moves in every round

**The problem.** A move was judged once, when it was ordered, and any failure began its copy again after 100 ms. Testers found three that never ended:
one [did not fit](bugs/disk_split_without_room_never_ends.md), one [met a lost value](bugs/handover_lost_value_loops_move.md), and one
[never caught up](bugs/strain_k30_split_never_catches_up.md). None could be taken back. The options below were reasoned, and only the chosen ones were built.

## Options

| For | Option | Verdict |
|---|---|---|
| All | The target cancels by itself after some failures | Managers of `07516e4a` end no move on the target's word alone, so it would hang after a roll back |
| All | The managers set S7's `Cancel` | Chosen. Every release's nodes obey it, so it needs no new format |
| Room | Retire the new chain while its split does not fit | Each try would use up an ID, and the operator's `--at` would be lost |
| Room | Keep it waiting, and store the node that lacks room | Chosen. A try that was called off also stores how far it got, which corrects the estimate |
| Damage | Call off, and try later | Each try copies the rows again, which is what emptied the feeds |
| Damage | Wait at the row | Chosen. Most damage is mended within a second, and the copy then loses nothing |
| Writes | Freeze with any backlog | The source thaws after half a second, so a large backlog would never get through |
| Writes | Hold the moving slots' writes while the copy does not gain | Chosen. It reuses the way that a drain parks transfers |

## Wrong guesses

- Until now `Cancel` followed only a restart or a loss. Asked of a healthy target that was ready, it could close slots that had just been released, until the managers ended the move.
  So such a target first asks whether they have been, and takes them.
- The simulator's check that no row is left behind failed at once. A new chain whose split is taken back goes before it has dropped its rows, and they go with its copies (C9).
  The story of setbacks allows for that.

## What is left

- [Growth at half of the highest rate](bugs/growth_at_half_the_highest_rate_fails_requests.md) was not run again.
- A waiting chain stays on the nodes where it was placed, unless the balancer moves it.
