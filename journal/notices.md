# Witnesses remember a removal

**The problem.** If every manager returns on an earlier state, beside members that have since been removed, a chain gets a second history.
Five fixes tried to tell such a manager from its folder: inodes, boot IDs, mount IDs, run numbers, and vouching. Each left a hole
([1](bugs/known_managers_forget_fork.md), [2](bugs/cairn_last_moved_folder_passes.md), [3](bugs/keel_folders_left_together_fork.md)), and a device's snapshot shows nothing at all.

**The choice (M11).** Trust no manager's memory of a removal. A view that leaves out a running member is announced by a *notice*, which enough witnesses
store before the view is issued. Any later leader must hear enough of them too, so one node knows better and raises the alarm (M4).
Enough is most witnesses, or half of them beside most of the members. Any two such sets overlap.

## Options

All were reasoned. Only the last was built.

| Option | Verdict |
|---|---|
| A view keeps most members of the last | Safe, and it frees us of bars. But three dead members need an operator even among 2,000 nodes |
| Witnesses store only takeovers | Unsafe. Three members remove two, unknown to the witnesses. The managers forget that, and the two take over with the witnesses |
| The same, and a new leader hears most members first | Safe, and no cost in an ordinary failover. But a chain that loses three members during an outage of the managers then waits for an operator, against promise 4 |
| Use the bar as the notice | A bar stops the leases of L5, so an outage just after one death would stop reads. That is the moment for which Picket is built |
| Store only a version, and not who stays | Unsafe. Managers that return to that very version raise no alarm, and may choose other members. So a notice names whom it keeps, and a later leader asks one of them |
| Take a refused connection as a certain stop | It would keep `kill -9` of four nodes of five automatic. But a firewall or a proxy refuses too, and a machine without power does not |
| **Witnesses store a notice of every removal of a running member** | Chosen |

## What it costs

- **In a cluster of five to eight nodes, four deaths at once need `picket node lost`,** as do three of five or six. No design avoids that: restarted managers that hear three nodes
  see the same whether the other two are dead, or have taken over in a forgotten view. If the members restart, nobody is needed. From nine witnesses on, one survivor takes over by itself.
- **Any removal needs half of the witnesses.** Before, three members needed none. An even split of the witnesses frees only the chains that have most members on the managers' side.
- **A failover takes one more commit, and one sync at the witnesses.** After a death that overlaps the wait for the dead member's lease (L3). See [the trials](#trials).
- **The last of two nodes waits for `picket node lost`,** also if the others died hours apart, since the witnesses follow the living. So does a cluster in which most witnesses' disks hang.

## What it removed

All managers together could release a bar, which is just what they could forget. Now only witnesses do, so the managers are no arbiters, and reads in an outage no longer need one.
The stamps of managers' folders, their records, the three degrees of doubt and the vouching went too. Nodes still honour views of format 10 that name managers; that can go with the format.

## The simulator

Its story sends the managers back to any earlier state, often one with a notice, and lets them hear exactly the nodes that know no better. No view may then take the number of one that has opened.
Eleven mutants are caught. Three clauses are too rare for it, and have tests of the planner: hearing a running member, a notice for restarted members under C8, and a new notice for other members.
A livelock showed at seed 587: two steps of one round wanted different removals, and each replaced the other's notice. A round now stops at the first.

The other stories have an operator now. It declares witnesses lost only if they are truly dead and too many, and gets no more time than promise 4 gives.

## What is left

- A lone manager has no witnesses, and there are no notices while the leader or a witness runs `e1856781`. A leader then only hears the witnesses first, and takeovers rest on their bars.
  That release told copied folders from its own, and this one does not. So a removal that is made amid the roll is [less safe](bugs/roll_managers_first_copies_fork.md) than before or after it, and rolling the managers last keeps that short.
- The witnesses that knew may lose their disks too, or be declared lost.
- A forgotten view that had left the managers but not opened holds no write, and its number can be used again. If it opened later still, behind a partition, the chain would fork.
  That needs every manager's snapshot to be from the moments between its notice and the view, or a view that needs no notice. The story does not play this.
  No small rule closes it. A higher number fences nobody. Keeping a member that the notice names stops both views from opening, but that member's reports name only a number,
  so the managers could take the forgotten view's opening for their own. Reports would have to identify a view by more than its number.
- The story of managers that forget also wipes nodes, so it keeps its excuse for a reused number.

## Trials

All on real processes, by someone who had not written the change.

- **Notices first waited for format 11, and that forked a chain.** Of nine nodes that had rolled from `e1856781`, six were cut off, and three members went on. The managers then returned on `cp -a` copies beside the six,
  which served an overwritten value and took a write. `e1856781` waited. Notices now begin as soon as no witness is known to run it.
- **Status hid witnesses that report but store nothing,** as when their disks hang. It now names them.
- **Held:** rolls from `e1856781` and back in both orders, with a kill or a cut at each stage; the majority lost between a notice and its view; four of nine nodes destroyed; one zone of three with its manager.
  All but the last ran under a checked load. A rebuild and `restore --chain` beside empty folders held too.
- **A failover on one machine takes no longer:** 0.95 s after a kill in both releases, and 1.0 s after a pause (medians of five, on busy cores).
- **Between regions it takes about a second longer.** After a region's death, writes resumed in 3.0 to 4.3 s, against 2.3 to 3.0 s. After the leader's region was cut off, 4.1 to 5.8 s, against 2.8 to 4.8 s.
  Those are four runs each on overloaded cores. One run on cores of its own took 3.9 and 4.5 s, where the drill's aim is 5 s.
  A distant leader also waited a trip for more reports twice, for the notices and for their views. It now waits once. Two of the four runs had that change, and its 0.3 s did not show through the noise.

## An empty folder is no answer (C3)

A stopped chain took an empty folder for a wiped disk, and went on from the other logs, [which may all be old](bugs/known_returning_disk_cut.md). It now waits for that disk, or for `picket node lost`.
The node may by then hold other chains, so the command leaves it running and gives up only the logs that are awaited. The price is one command after a power cut in which a disk has died,
or two if the first came while other nodes were still down.
A wrong guess: a restore seeds one node and leaves the rest empty, so the first build stopped every `restore --chain`. A seeded log now counts as the operator's word.

## A default `min-replicas` of 2

With 1, a lone survivor acknowledges purchases on one disk until its first learner joins. With 2 that never happens, but a chain that loses four members stays down until an operator declares them lost,
however many witnesses live. It also serves nothing meanwhile, and writes would not resume within 10 s of the majority (promise 4). So the default stays 1.
The gap is narrower than it was: in a small cluster one survivor now goes on only at the operator's word, and in a large one spare nodes are at hand.
