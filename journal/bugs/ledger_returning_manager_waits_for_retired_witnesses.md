# The majority returns and writes do not, since the returning manager waits for nodes that were replaced while it was away

Scripts: `ledger_returning_manager_waits_for_retired_witnesses`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** Promise: writes resume within 10 s once a majority of managers returns. While one manager is down, two of
  five nodes are replaced by the book: added, drained, stopped, declared lost and forgotten (--die: they crash, and spares take
  over). Well after that, a second manager and one node die, and the first manager comes back with its disk. --control stops that
  manager only after the replacements.
- **Cause.** By reading: each manager moves its own panel (`stepPanel` in internal/protocol/notes/keeper.go), so an absent one's panel
  stays n1 to n5, and `heardEnough` wants three of those. `Excuse` takes only a word given to that running process: that n1 and n2
  were declared lost is in m3's state, and never reaches m2. With those two excused, n3 and n5 would be most of the rest. For
  `--die` nobody was declared lost, so [the proof](known_majority_frozen.md) that no fix exists may hold. `picket node drain`,
  `lost` and `forget` all went through with a manager down.
- **Fix.** None is built. Four were worked through:
  - *The other manager passes on who is lost or forgotten.* That word may be stale. Say m3 is cut off, n1 and n2 return, and m1 and m2 commit with m2's note at m1, n1, n2 and n4.
    Those four die, and m2 returns on an old disk. On m3's word it would count n3 and n5 as most, and forget a view, with just one old disk. So this trades a wait for a fork.
  - *`picket node forget` refuses while an absent manager's panel names the node.* That is safe, but nodes that are drained and stopped leave the same wait.
  - *The running managers move an absent one's panel for it.* It may only be cut off. Its note then has two writers, who can reserve the same epoch, and a keeper heeds no note once it has its floor.
  - *Every answer of another manager names the forgotten nodes, which then never count.* A manager that has yet to apply the forgetting still lets a returned node count. That is the first fork, in a smaller window.

  What is left to try takes two rounds. Every other manager strikes those nodes from its copy of the note, and returns that copy. All then store the merged note, and only from then on may a reader go by the strike.
  Each later quorum has a manager that tells of it, and each earlier one a manager whose copy was merged. That needs a format level and a story in the simulator. Until then, start the third manager, on an empty folder if need be.
- **Test.** `test/known/ledger_returning_manager_waits_for_retired_witnesses.py`, which is expected to fail.
