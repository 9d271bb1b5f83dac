# Splitting and merging chains: one move of a range of slots

**Decision.** A split and a merge are the same step: a range of slots moves from one chain (the *source*) to another (the *target*), through the target's log.
Each chain's replicated state says what it serves. The source decides the moment, in two phases, and needs no manager for it. The manager only orders a move, and sorts out one that a restart has cut short.

**State.** The design came first, with a model that tries every order of its steps (`internal/lab/movemodel`). [The last section](#as-it-was-built) says where the product departs from it. All that is not marked as found by the model is reasoned.

## The problem

The number of chains is fixed at `init`. A cluster must grow and shrink while it serves, and:

1. no slot may ever have two chains that serve it, for a read either;
2. the moved slots' writes may wait 100 ms at most;
3. if the managers lose their majority amid 30 moves, and a node dies, whole chains still take writes, and short ones still serve reads (promise 4);
4. a chain may restart from old disks, and so forget that it gave a range away.

## Moving rows, or splitting in place

| | In place: one entry turns a chain into two, on the same members | A move through the target's log |
|---|---|---|
| Cost of a split | Next to none, but the halves must then be moved apart, which copies one anyway | The half is written to five logs and five tables. It lands where it is wanted |
| A merge | Needs both chains on the same members first, and then still a hand-over between two logs | The same step |
| Keys on disk | Every key begins with its chain, so it needs a new layout, and a migration | Unchanged |
| Old disks | One log is the parent of two. Gaps, doubts and rivals (C5, C7) would all need a family tree | Each chain keeps one history |
| Restores | No help | The same installing of a range serves a whole restore, a lost chain and one player |

A merge needs a hand-over between two logs either way. So splitting in place would be a second mechanism, and it is left out. The price is bytes: a move is written twice on each member, where a repair's snapshot is written once.

## Who decides, and the two designs that failed on paper

- **The manager flips the map.** The source stops, the target reports that it has everything, and the manager commits the new owner. If the majority goes in between, two whole chains refuse the range for the whole outage. That breaks 3.
- **The source releases, and the target then catches up and acquires.** This needs no manager. But if the target has just lost a member and there is no majority, it can commit nothing, and the source cannot take its release back.
  The range is then closed, for reads too, until the majority returns. That breaks 3 as well.

So the source gives nothing up until the target has *committed* that it has every row. From then on the target's members can serve reads with no further commit.

## The protocol

The manager counts its decisions in *epochs*: one orders a move, and the next ends it. A chain is in one move at a time, and its state has the last epoch that it accounts for (`settled`).

| Step | Who logs it | Effect |
|---|---|---|
| Copy | target | Installs the range's rows from a snapshot, closed to clients, and follows the source's feed until it is nearly level |
| **Freeze** | source | The range takes no writes; they are held. Reads go on |
| **Ready** | target | It has every row up to that very freeze, which it names by position |
| **Release** | source | Only once it has read that committed Ready. It makes every key dirty, and from then on the source names the target |
| **Thaw** | source | In place of Release, if Ready is late. Writes go on, and a later freeze tries again |
| **Acquire** | target | Once it knows that Release has committed. The held writes follow it at once, in the same round |
| Done | manager | On the target's report. The map changes, and both chains log that they are settled |

Writes wait for three commits and one fetch: about 30 ms on a busy node, whose commit takes 8. The map is only a hint for routing; a chain checks its own state for each request.

A member of the target that is Ready serves reads as soon as it learns that the source has released that freeze. It may ask the source itself, since the fact never changes. So a target that can no longer commit still serves reads.

**Restarts.** A view that C3 makes carries the manager's epoch for the chain, and later views inherit it. A member whose state is settled to less is *in doubt*, and does not serve the range. The epoch is in the view
and not in the map, since a member may learn a view from a peer (V3) while its map is old. A doubt ends when the head logs the manager's outcome. If the move was under way, the manager asks the target to log **Cancel**.
The target has then either acquired or cancelled, and reports which. An owner whose state lacks the rows of its present tenure has lost them, and stays closed until a restore.

## What the model found

It has two chains, two moves, two freezes, one write and two restarts, each from the true disks or from a copy made at any earlier moment, or back again. Any message may arrive at any later time. It visits about ten million states in 30 s.
With three freezes and two writes it had not ended after two minutes. It checks that at most one chain serves, that reads are current unless disks were old, that a move can always end, and the three parts of requirement 3.

Each rule was then taken out, and the shortest story that breaks a promise is:

| Without this rule | The story |
|---|---|
| A restart's view carries the epoch | Release; the source restarts from old disks. Both serve |
| The manager takes no report from before the target's last restart | The target acquires, restarts from old disks, and reports Cancel. The operator goes back to its true disks. The late report gives the range back to the source. Both serve |
| The end of a move has an epoch of its own | The same, but the report is in time, and the true disks return after it. They look settled. Both serve |
| Only the target's logged word cancels a move | The manager calls it off; the chains, on an old map, finish it. Both serve |
| Ready names the freeze | Freeze, Thaw, Freeze, Ready for the first, Release. The target is ready for the wrong freeze, so nobody serves reads |
| The source may thaw; reads go on while frozen; the target serves reads when Ready | Each leaves the range waiting for a chain that may be unable to commit |

**A wrong guess:** the first draft forbade a chain in doubt to take any step of a move. Nothing broke without that, so it is gone. The manager still cancels after a restart, but only so that the range is not closed for a whole copy.

## What the model leaves out, for the simulator

- **A source's tail that dies with Release in flight,** and no majority. Its members cannot tell whether that committed, so the range is unreadable, as keys that were being written are today. The window is one commit.
- **A target that cannot commit after Release** refuses the range's writes. It is short of a member, so promise 4 allows that.
- **A target's true disk that returns after the source has taken the range back.** C5 halts the target. The halt must reach the source's range too.
- **A rebuild (M5)** must learn the ranges from the nodes: the highest tenure wins.
- **Dropping the source's rows** must wait until the target is whole and says so, as C7 does for copies.
- **A round trip of 220 ms.** The thaw's limit must come from the measured commit time.

## What must cross a move

| | Today | Must become |
|---|---|---|
| Keys, lasting receipts, lists of IDs | Begin with the slot, or the tag | Filtered by slot |
| UUIDv7 receipts, alarms | Ordered by time | Filtered. The target raises its horizon to at least the source's |
| Erasures | Numbered for each chain; a tombstone has no slot | The target takes all tombstones, and raises its count. A merge must then keep "erased after this receipt" true for both sides, so renumber while copying, or empty the struck receipts on the way, as a backup does |
| Count of keys | One for the chain | Counted as rows are installed |
| Outbox and escrow | For each chain | Never move: the source takes no new transfer from the range shortly before it freezes, and freezes only when none is pending. A transfer that is stuck on a third chain must let the source resume taking them |
| Inboxes, floors, labels, runs | For each pair of chains | Keyed by home chain and away slot, so that a repeated delivery finds its outcome |
| WATCH | A view and a number | With the tenure, so that one from the source aborts at the target |
| The feed | One cursor for each chain | Installed rows are not shown. A reader waits at Acquire until it has passed the Release, and a retired chain's feed lasts for its retention |
| SCAN | Covers a chain's former heads | A split copies that list, and a merge unites both |
| Backups | One map for an archive | The ranges are stored with each cut, and no cut falls between Release and Acquire |

## As it was built

The rules are S1 to S8 in `docs/design/protocol.md`. [slot-map.md](slot-map.md) has the measurements. These departures are reasoned, and the model does not have them:

- **A chain in doubt serves the slots that were not moving.** The view carries those with the epoch. Otherwise a power cut would close all of a source until its target was back too.
- **The source's Cancel can end a move,** if it has not restarted, or if the target's disks are lost. With the target's word alone, a lost target would block its source for ever.
- **The copy follows the source head's applied entries in memory, not its feed.** A node may keep no feed, and a large copy can outlast it. The price is that a change of head starts the copy again.
- **Rows are read from the live state, piece by piece.** A snapshot would pin tables for the whole copy. Each reply has the changes first and the rows after, so no row overwrites a later change.
- **Held writes wait for Acquire to be applied,** not only logged. That is one commit more, and spares the head a second tenure, that of its log.
- **Each step compares the whole tenure with the one that its mover last saw.** So movers need no fence of their own.

**A release became final.** In the model, and as first built, the target's Cancel gave released slots back to the source. A target on old disks then lost the writes since, and its halt (C5) did not reach them.
Making a halt spread would have needed a record of every move that was called off. Instead the source never takes them back: they are *owed* to the target, which acquires them if it has the released freeze, and otherwise keeps them closed.
The target's old disks are then an ordinary case of C5. The source keeps its rows until the target shows that it has them. The price is that calling a move off now waits for the source's word, but its slots are down until then anyway.
If both chains' disks are old, neither knows of the release, and each is halted only when its own newer disk returns.

## What the simulator found

Its story of splits and merges found no fault in the product in 4,000 runs, of about 0.2 s each. It runs the shipped planner, steps, filter and installer. The mover was at first a stand-in, and the table is from then.
It is now the shipped one. A state machine would have turned its straight-line copy into a dozen states. So it still blocks, on a `Host`, and the simulator runs it on coroutines, which keeps a seed exact.

| Without this rule | Runs that fail, of 234 |
|---|---|
| The head checks each write's slot (S1) | 234 |
| A freeze holds writes (S2) | 202 |
| The source may thaw (S2) | 127 |
| Release only the freeze that is named (S4) | 60 |
| A release makes every key dirty (S4) | 234 |
| The target serves reads only after the release (S5) | 80 |
| The target serves reads before it acquires (S5) | 22 |
| A restart cancels the move (S7) | 40 |
| Only a chain's word calls a move off (S7) | 33 |

The fifth and the last were at first caught in only 2 and 5 runs, when their effects happened to show. Each now has a check at its own step.

**Wrong guesses.**

- The first check for lost writes raised false alarms. A head can answer several writes in one event, and the oracle hears of their commits only after it. A reply now counts from the end of its event, at the same simulated instant, as in the other stories.
- A second reading took it that a `WATCH` from the source could pass at the target, and put an offset for versions into the tenure. Each chain's versions were far apart already. The offset also aborted watches on the target's other slots, so it is gone.

The story leaves out deadlines, a rebuild, and a chain whose disks are all old. So the model stays: it alone has disks that go back and then forward again.

## Independent testing

On real processes: four nodes, three replicas. Clients checked each reply against a model: purchases with both kinds of ID and their repeats, transfers,
pipelines, and hashes and sorted sets of thousands of fields that changed during copies. Keys expired throughout.

**What broke.** The walk ends with the UUIDv7 receipts, in the order of their times, and it followed the new ones. At 60,000 `TXN`s a second it read fewer than were made,
so the split fell further behind for as long as the load lasted. It now ends at the newest receipt that it began with, since later ones come with the changes.
An ID dated ahead moves that end ahead by as much.

| What held | |
|---|---|
| Kills, pauses, cuts and kills of all nodes, within 0.7 s of an order, for 95 s | No wrong answer; counts and `verify` agreed |
| 17 rebuilds just after an order, half of them with all nodes restarted | The same |
| 9 times, no majority and a dead node just after an order for 16 moves | The same, and all 200 reads were served each time |
| With one replica: old disks of a source, a target or both after a move, and then the true ones | No slot had two owners. Slots with no rows stayed closed, and opened with the true disks |
| 80 `WATCH`es of keys that changed before or after a move | All aborted |
| 132,000 repeats after a restart, a split and a merge | All got their first replies |
| About 4,500 requests a second to one of four chains | Split once, within 80 s. With all on one slot, not in 155 s |

**Open.** With no fault, the longest request in each of 11 reshapings took 38 to 97 ms, and once 127 ms, where 100 is the aim. It was 33 ms with no move.
A step lists 512 keys at most, so under those 60,000 `TXN`s a second the copy read only 0.5 MB of rows a second.

Not tried: a nearly full disk, scripts, old cursors of the feed, regions, and old disks in the midst of a move.

## Details for operators

| In `status --json` | Holds |
|---|---|
| `chains` | the chains that have slots, in slot order. IDs are never reused, so a chain's place is not its `id` |
| `slotless_chains` | new chains that await their slots, and `retired` ones, which stay until their feed is empty |
| `gone_chains` | the last `slots` of each retired chain that has gone, by `id` |
| `moves`, `moves_seconds_left` | each move's `from`, `to` and `slots`, and its bytes `done` of an estimated `total` |
| `even` | true once no replica, head or tail is left to even out, until a node fails or the load shifts |
| `settings.chains` | the number that is wanted |

- The first split after a rebuild passes over 64 to 256 IDs.
- A copy starts again if either chain changes its head, or if it can commit nothing for 30 s.
- A move starts only if each node of the receiving chain has room for the slots' keys, and as much again up to 1 GiB. Until then it waits, and status names the node.
  One that runs out of room is called off, and tried again after a pause that doubles each time.
- `picket chain split` raises `--chains` by one. It is refused while that chain is in a move, or other moves are waiting.
- If a retired chain loses every disk, status reports it until a disk returns, or about twice `--feed-retention` has passed. To give its feed up sooner,
  take its nodes one at a time: stop it, run `picket node lost`, and start it again.
- A disk that returns with [another history](../docs/run/runbook.md#choose-between-two-histories) halts whichever chains now have its slots. Slots that have moved
  cannot go back to that history, so the node writes its keys to `aside/`, for you to settle.
- If the receiving chain restarts from disks older than its copy, the moved slots stay closed, and status says so.
  The source never takes them back, since it lacks the later writes.
