# Telling a folder from its copy

For managers, [notices](notices.md) have replaced all of this. Nodes still use the inode and the machine ID, and take a used folder with no record for a copy.

**The problem.** Three bugs each came with a proof that two histories look the same: [managers on old disks](bugs/known_managers_forget_fork.md),
[twins](bugs/known_twins_fork.md), and [the last write of a returning disk](bugs/known_returning_disk_cut.md). Each proof compares the bytes in the folders, and the messages.
In each, the bad history has a copied folder and the good one has none, and the file system knows that.

**The choice.** Each folder has an empty file, `anchor`, and `origin.json` records what the system last said of it. No format is needed: the last release ignores both files and the new JSON fields,
and behaves as it did. A folder with no record, as after the upgrade, is no copy to a node, but [is one to a manager](bugs/tenth_copies_from_before_upgrade_fork.md).

| Evidence | Changes with | Used by |
|---|---|---|
| Inode and time of birth | `cp`, `tar` or `rsync` into a new folder | Nodes and managers |
| `/etc/machine-id` | A device, or its clone, under another system | Nodes |
| Boot ID, mount ID and the anchor's change time | Also a snapshot of the device, and a copy over the folder; but every reboot too | Managers |

Managers take the strict test because a false alarm costs them little: it matters only while most witnesses are dead. For nodes it would call the operator after every power cut.

**Options, all reasoned unless a result is given.**

- *Hold back takeovers whenever all managers have restarted.* Tried earlier: it broke promise 4 for mere crashes of processes, at the simulator's seed 0. M11 gives that promise up only after a reboot or a new mount.
- *Let the managers' own witnesses vouch.* That list follows the living, so after 10 s the one cut-off member would vouch for itself. The views' witnesses change only after a view has opened.
- *Let one sure manager vouch for the rest.* It may be the one that missed the change. It takes a majority.
- *Give an unsure manager no briefing.* It would give no promises either, and one chain with dead witnesses would cost every other its reads in the next outage.
- *Default `--machine` to the hardware's identity.* That name also steers placement and the clocks' votes, and the identity in DMI needs root.
- *Keep the folder's identity in the managers' record of the node.* A manager of the last release would drop the field, so that needs a format. A change of address is already recorded once, and will do to mark the move.
  It also spares a folder that is restored in place, whose process has taken the first one's ports.
- *Count every copy as restored.* A copy of a whole cluster would then wait for `picket node moved`, though its originals rightly run on. So a node with none of the same `--managers` is exempt.

**Wrong guesses, which independent testing showed.** That [any true disk](bugs/mirror_stale_true_disk_excuses_copies.md) bounds a gap; that [an empty folder](bugs/mirror_one_empty_twin_forks.md) has stayed put;
that every restore [touches the anchor](bugs/mirror_managers_put_back_in_place_fork.md); and that [every fork needs a bar](bugs/mirror_unsure_managers_fork_with_few_witnesses.md).
The file system says that a folder is a copy, but not of when, so [a current copy can halt a sound chain](bugs/mirror_late_copy_halts_sound_chain.md).

**Measured.** With plain `cp -a`, each of the three scripts showed its bug before, and not in one run after. Each now stages what is left.
Reboots, new mounts and other machine IDs were not run. A kernel before 6.8 reuses mount IDs, so a device that is swapped with no reboot may go unseen.

## How far to doubt the managers

Holding back bars left two forks: a view that needs no bar, and a bar that the cut-off witnesses release themselves. Any forgotten view has kept some member of the last remembered one,
so the word of every member rules it out, and nothing less does. The question was when to demand that. All of this was reasoned.

| Demand it when | Why not, or why |
|---|---|
| The leader is unsure | After every reboot of the managers, one dead node would stop its chains until an operator came |
| The leader's folder is a copy | One old disk is an ordinary fault, which M3 covers. And a true disk that missed the change would lead, with no doubt at all |
| Two folders are copies or new | Two wiped managers beside a current one would wait for every dead node. They now wait only for half of the witnesses |
| **No manager in touch has its own files, and one has a copy** | Only an operator's restore or move looks like that. One copy beside two empty folders counts, so a new folder is recorded as new until it has been vouched for |

The fields are ones that `07516e4a` ignores, and nothing goes into the log, so this needs no format. A manager of that release counts as one on its own files.
