# Rebuilding the layout

**The problem.** Rule S1 says that a chain's log owns its slots, yet a rebuild (M5) believed the nodes' summaries of the map. Testers made
those wrong in three ways: [a manager that was behind](bugs/handover_rebuild_forgets_moves.md),
[managers that were too old](bugs/rolling_old_managers_rebuild_loses_layout.md), and
[a rebuild without the nodes that knew](bugs/handover_lost_nodes_return_with_unknown_chain.md). Each time the rows were on the disks, and no rebuild reached them.

## Options

| | Verdict |
|---|---|
| Only keep the summary from going back | Done, but it mends one of the three, and no cluster that is already wrong |
| Restart the chains, and then let the planner correct the map from the heads | Not tried. Meanwhile a head settles by the wrong map, and drops rows |
| Take the layout from the tenures alone | Not tried. A lost chain has none, and an old disk's is out of date. The map knows better in both cases |
| Start from the map, and let each later tenure overrule it | Chosen. If no tenure is ahead, the result is what it was before |

## Why it works

A move's epoch is above those of both its chains, so the owners of a slot have held it at rising epochs. Maps and tenures of any age are thus
claims, and the latest wins. A tenure is written only on the managers' word, so even an entry that never committed proves their decision.
The rebuild does not decide a move that is under way. It puts the order back, and S7 ends it as after any restart.

Slots with no claim get a new chain, which is lost. To give them to a neighbour would be simpler, but the neighbour's epoch
could then outrank the true owner's, whose returning disks would be retired.

## Wrong guesses

The first version passed all eight scripts, and every history in which each chain has its true disk. A model test then lost a quarter
of the chains, aged some others, rebuilt, brought all disks back, and rebuilt again. It failed at these seeds in turn:

| Seed | The guess | What holds |
|--:|---|---|
| 142 | A remembered map is true | It may be an earlier rebuild's guess. At the same epoch the tenure counts first |
| 394 | A chain that loses slots can always go up an epoch | A lost chain then outranks its own disks |
| 299, 492 | A chain with no claim has retired | Its partner's tenure may show that it has slots |
| 745, 6302 | An old record's range stands until another claim covers it | A chain keeps its first slot, and has none above those of a later move |
| 7785, 9051 | A move that neither chain has seen end is under way, and an ended one left the slots with one of the two | Both may be old, and the slots long passed on |
| 9527, 22067 | A later epoch knows the chain's first slot | Only the chain does |

It now passes 60,000 such histories, and CI runs 25,000.

## What is left

- A rebuild cannot know how many chains it has missed. The next split [passes over 64 IDs or more](bugs/atlas_reused_id_dispossesses_sound_chain.md), which is a margin. [Eras](chain-eras.md) make a reused ID harmless.
  Refusing splits while a chain is lost was weighed, but a source that restarts from an old copy is not lost.
- Two lines of managers may have ordered different moves with one epoch. Asking for consent was thought to be enough, but a tester's
  [two](bugs/atlas_split_on_spoilt_cluster_drops_rows.md) [histories](bugs/atlas_reused_id_dispossesses_sound_chain.md) then dropped rows that no other chain had.
  Those two are now recognised, and a claim that is no later than the holder's tenure is refused. The model test still has only one line of managers.
- The gaps and the list of nodes that an earlier release has already overwritten are not recovered.
- The simulator does not run `control`, so only a unit test keeps the summary from going back.
