# A chain has an era

**The problem.** A rebuild (M5) cannot know how many chains it has missed. The next split passes over 64 IDs or more, but disks that are old enough
hide any number of splits, so [an ID could be given out twice](bugs/atlas_reused_id_dispossesses_sound_chain.md). Both chains then counted their views from 1.
A position named an entry in each, so a returning copy could pass for a prefix of the sound chain's log, be dropped as an old copy of it, or outrank it in the next rebuild.

## Options

| | Verdict |
|---|---|
| Pass over more IDs, or draw them at random | No number is always enough, and an ID has 15 bits |
| A random token in the map and in the chain's tenure | The first plan, not built. A copy gets its tenure only with its first move, so it has no token before. A damaged log may have lost that row. Every comparison of two positions would need the token beside it |
| Count the epochs of new moves from the rebuild's number too | Not built. It would change who wins a slot in every second rebuild, and a missed chain would lose to any later split |
| A gap (C5) from the empty log up to the first view | Not built. The copy would be kept, but the sound chain would halt, and the operator could "go back" to another chain's rows |
| Count a new chain's views from the rebuild's number | Chosen |

## Why it works

A rebuild already takes a number above every view that was issued before it, also those that it never heard of, and the chains that it finds go on from there.
Only chains that were made later began at 1 again. Now they begin at that number too, and the map records it as `Holding.Era`.

So the token is in every position. No log, message or snapshot has a new field, and nothing is drawn at random. A node with no map, or with a damaged log,
already reports where that log ends. A cluster that was never rebuilt has the era 0, as before.

- **The replica** reports neither log nor tenure of a namesake. It sets all of it aside, and drops it. It asks no member first, since a lost chain has none, and C3 would wait for that node for ever.
- **A damaged namesake** is in doubt (C7), so the mender sets it aside by the rule that it had.
- **A rebuild** leaves namesakes out of the holders. Other missed chains' tenures may still name the ID, and nothing in a move says which chain it means.
  If such a tenure is ahead of the map, and its log is from before the era, the rebuild refuses and names the nodes to stop.

## Wrong guesses

- *Every log below the era is a namesake's.* The restore of a lost chain seeds its log in view 0, and would have been set aside. View 0 is of no era.
- *A namesake lies below every gap.* The gap of that restore begins at view 0, so the namesake would have counted as diverged, and halted the chain.
- *A dropped copy's tenure goes with it.* A node remembers the tenures that it started with, and reports them until it has opened a view. It now remembers where each log ended too.
- *The map's version gives the era.* It passes a million with no rebuild too, and older chains' views would then lie below a new chain's era. Chain 0's view gives it.
- *The passing over of IDs can go.* It stays. Format 10 needs it, and it does what no token can: a missed chain whose ID is still free gets its slots back
  in the next rebuild, whereas a namesake's keys only reach a text file. So this adds about 110 lines to the product, and deletes none.

## What a tester tried

On real processes, under counters that were checked at every reply, no chain's own copy was taken for a namesake, and nothing was set aside:
three rebuilds between splits and merges, kills of one node and of all, an archive and the restore of a lost chain with an era, a restore into a new cluster,
and a rebuild and a split on `e1856781`, followed by a roll, the upgrade, more splits and a second rebuild.

- A cursor of the earlier chain gets `BADCURSOR`. Without the era it was taken.
- When the whole forgotten disk returns, it raises the alarm, and the rebuild refuses. Its advice works, and keeps the newer writes.
- A damaged namesake [stopped its node](bugs/damaged_tenure_stopped_the_node.md), for a reason that is older than eras.

## What is left

- Chains that were made at format 10 have no era. For them, first slots and consent do as before. Their low views also look like those of a missed chain,
  so a rebuild may refuse needlessly if one of them has a move that no node's map has.
- Two rebuilds from the same old disks take the same number. Their maps have then forked, so M4 halts the cluster, and M5 asks for consent, as for any chain with two lines of managers.
- A namesake's keys are kept for the operator, and are not served again.
- A chain that is older than the first rebuild can still lose slots to a missed move, with `--accept-loss` for it.
- A returning node may have the map before its own report has raised the alarm, so the alarm may come too late to keep a namesake as it is.
- A running namesake does not say where its log ends. If it has no room to be set aside, a rebuild takes it for a holder, and the chain waits until there is room.
- Once a forgotten disk has met the newer chain, [no rebuild goes on from that disk](bugs/atlas_forgotten_disk_cannot_be_rebuilt_from.md).
