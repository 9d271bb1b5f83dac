# One clock for each node

Rule E1. The code is `internal/protocol/timeofday`. [expiry.md](expiry.md) says why expiry is a write, which has not changed.

## The problem

Each replica judged the clocks for itself, in a struct of 16 fields that had grown by one or two for each bug. A node with 400 chains judged the same four machines 400 times.
The verdict left as four atomics and three fields of `Turn`. Tests on real processes of `f1a3a4a` showed what that cost:

| Case | What happened |
|---|---|
| A node leaves a chain, the clocks are set back two days, and it returns and becomes the head of a short chain | 100 of 100 rentals with a day left were deleted, with every clock right |
| A node is in no chain while the time of day drifts 15 s against its hardware clock | When it joined, the whole chain refused lifetimes for 15 s |
| A node leaves during a doubt | Status reported the doubt until the node restarted |
| All clocks are two days ahead for longer than they had been right, or for an hour | Every rental was deleted, with nobody asked |

The first three have one cause: a replica outlives its membership, and kept a verdict that nothing could correct. The simulator missed that, since its processes were short-lived and its clocks went wrong one at a time.

## The design

A node has one trusted time, and at most one jump that it doubts. What it knows leaves as one value, an interval. Three ideas replace the special cases:

- **Peers tell the time that they trust,** and not only their doubts. A newcomer takes that, so it never guesses in a split. That removed `heard`, `heeded`, `borneOut`, `among` and the rule for a guess that is outvoted.
- **A node in no chain keeps nothing.** It is a newcomer each time.
- **An open median leaves the trusted time alone.** With two against two, or two clocks that disagree, the median is a range, and the trusted time is held within it. That removed `split`, and expiry now goes on through a split.

The messages have no new field. `f1a3a4a` ignores a trusted time that comes with no doubt, and heeds a doubt as before, so nothing waits for format 9.

## Options (reasoned, unless a run is named)

| Question | Chosen | Lost, and why |
|---|---|---|
| A stale member's memory | Forget when in no chain | *Reset a replica whose copy is dropped* held on the cases above in a trial, but not for one that keeps its copy. *Yield to peers that are sure* lets a sole survivor be overruled by nodes that have just rebooted with wrong clocks. *Tell the age of each belief* is exact, but needs a field that `f1a3a4a` does not send |
| Drift while alone | Follow the changes of the own clock, by at most 1/64 | *An allowance that grows with the silence* has to be passed to newcomers too. *Slewing toward the own clock* is dragged at full speed by one that is a year out |
| Managers as voters | No | Three managers on one time server would outvote or tie with the nodes of a small cluster, and reads must go on without them |
| The round trip | A sample is a range, and the own clock stands if the median allows | *Making the range the interval* is never early at all, but with 220 ms round trips it refuses every write that comes within 220 ms of a deadline, with all clocks right |
| A deadline inside the interval | Refuse what depends on it | *Treating it as not yet due* refuses nothing, but lets `REQUIRE` pass on a rental that has ended |
| Lifetimes after a jump back | Refuse for 30 s, then count from the old time | *Refusing throughout* stopped sales for up to an hour. *Never refusing* makes each rental of those seconds too long by the whole jump, even where the doubt ends in moments, as it does just after a boot |
| Where the operator's word is kept | Nowhere: the command tells each node | *A setting* needs format 9, and a rule against its being applied to a later jump. A node that was away learns from its peers anyway |
| A restart of every node during a doubt | Keep a jump that waits for the operator in a small file | *Memory alone* was built first. But restarting everything is what people do when something is wrong, and it made the jump true. If the clocks are set right during an outage that is longer than the jump, the file raises the doubt again, which costs one command |
| What the operator says | The time, to five minutes | *A bare yes* would accept a wrong time as readily |
| A delivery that meets an undecided deadline | Wait as for held goods, then refuse and refund | *Waiting* kept 64 such in the window, and all later transfers behind them, for a doubt that now has no bound. *Leaving the window* would unbound the deliveries under way, and pin the floor (T6) |
| The restore's own vote on the horizon | Kept | A chain that is restored after a loss may have a lone head, whose node hears no peer. The command's and the manager's clocks are then the only others |

One protection went at first, and is back (see the last section). If all members start amid two clocks against two and a fifth then decides, the old code doubted that for as long as the split had lasted.

## What went wrong on the way

- A newcomer that took over a doubt gave it two leases of its own, and so stayed in doubt after all its peers had believed. The simulator's new story found it at seed 935. Only the first to see a jump now adds that floor.
- A sample ages for up to a lease, and at 1% of drift that moved right clocks by 5 ms in a unit test. A sample now widens as it ages.
- With `replicas` 1, or most clocks wrong at a start, setting the clocks right is itself a long jump ahead, and waits for the operator. The simulator had none, and seed 956 failed its check that rentals end. It now has one, who may be asked only in those cases.
- Two mutants survived at first. Taking away the operator's veto changed nothing, since peers kept extending each other's doubt; the mutant now removes the whole notion. And no write in the story could see an old rental; some now do.

## What is left

A cold start with most clocks wrong cannot be told from an outage: `test/known/clocks_wrong_together.py`.

## Independent testing

Real processes had their time of day set two days ahead, with 100 rentals of a day in the store. All that broke in the clock was in how a node gets its first time, which is now `start.go`.

| What broke | Seen | Mended by |
|---|---|---|
| One node's `clock-jump.json` is torn, and all restart. That node found a quorum first, the others inherited its time, and dropped their own files | Real processes: all 100 rentals went, in one run of four. It depends on who hears whom first | A node with a file *objects* until it has a time, and a node with none waits for it. *Telling the old time at once* lost: it is behind by the outage, so clocks that were set right would need the operator |
| All restart in doubt, with the clocks set back by two minutes of the two days. The file counted for nothing | Real processes: all 100 went | The file holds while the clocks are nearer to the new time than to the old. *Holding it until they are within an hour of the old* would ask the operator after every longer outage |
| A script's `TIME` gave the later time during a jump ahead, so a sweep of a sorted set by it ended rentals early | By reading, then a unit test | It is refused while a jump is in doubt. The cost is that such scripts, rate limiters too, stop for that long |
| Three of five restart on wrong clocks, and hear the other two after more than ten leases | Unit test. On real processes the managers had removed the three, which then forgot their time | A node stays a newcomer while members are silent |
| A newcomer trusts a wrong quorum, and then hears a running peer that sees no jump, since most clocks of its other chains are right | Unit test | It yields to an earlier time too. That only widens its interval |
| A cold start of two clocks against two, and then a third on either side, was believed at once | The two stories that had been changed to say so | The winner waits for as long as the tie had lasted, unless all agree. The old code did that only if its first guess had been for the other side |

The objection is a doubt of 1 ns with no trusted time. `f1a3a4a` takes that for one that is over, so it needs no format.

One wrong turn: a node that was alone also stayed a newcomer at first. That hid a former member's stale time from the simulator, so its mutant survived.

**What held,** on real processes:

- A restart of all in doubt with `replicas` 1 and 2.
- Replacing all five nodes, one by one, in doubt.
- A pause of every process across the jump.
- Two new nodes beside three of `f1a3a4a`, with one of each restarted. The new ones kept the old in doubt.
- 200 transfers on an undecided deadline. All were refunded within 2 s, and a plain one behind them went through. `TestADoubtHoldsUpNoPlainTransfer` now keeps that.
- UUIDv7s of either time during the doubt, and of the true time after it. A backup in doubt, and a restore into a cluster in doubt.
- A jump under `picket dev`.
- `picket clock accept` with the wrong time, which is refused. With a node cut off from the managers, that node stayed in doubt and status said so, until the command ran again.

**Not mended.** Both are in [expiry.md](../docs/use/expiry.md#what-can-still-be-early).

- Killing every node 0.4 s after the jump lost all 100 rentals. No file can close that window, and beyond it lies the jump during an outage.
- Steps of under 10 s are followed however fast they come (reasoned). A budget for them would make each a short jump, which waiting makes true, so it would only slow the creep.

**The simulator's operator** in `checkRentalsEnd` is sound. It accepts only the true time, and a run fails if a node asks with one wrong clock among three or more. The deadline for rentals to end has not changed.

Not tried: a full disk under the file, an archive in doubt, and the restore of a lost chain in doubt. By reading, that one's horizon goes by the later time, which is the safe side.

## A start, in detail

A node that starts, or has been in no chain, takes its time from those that it shares chains with, doubt and all. If they have all started afresh, they trust a time once three nodes
(or `replicas`, if that is less) have answered, and [most machines](clock-votes.md) agree. Until then nothing expires, and the interval ends at the latest clock that a node has heard:

- If those clocks are over 10 s apart, lifetimes wait for 30 s, as after a jump back.
- If half of them stood against the other half, the side that wins waits for as long again, up to an hour. Setting all clocks right ends that at once.
- A node that has heard no other clock refuses lifetimes, and any write that could see a deadline. So a sole survivor that has restarted sells no rental until a second node runs, or you accept its time.
  If the second is only a learner, a deadline can be early by the time that its message took.

No jump is believed by waiting any more, and a start is checked against a stored time: see [who moves the time](operator-moves-time.md).

The [simulator](../docs/design/simulator.md) checks the bound with one wrong clock and with all jumping together, and `picket-lab drill clock` on real processes.

## The rules in full

[The manual](../docs/use/expiry.md#wrong-clocks) has what a user needs of these. They all still hold.

- A node's peers are the nodes that share its chains. A majority is counted among all of their machines, even the silent ones, and among at least `replicas`
  if the cluster has so many that are neither drained nor declared lost.
- The time runs at the rate of the machines' steady clocks. Steps ahead add up, less 1.6% of the time that passes, and over 10 s are a jump.
- After a stop of all nodes, `picket dev` accepts the time itself. An idle cluster, or a new one that a backup is restored into, needs nothing.
- A node that hears no majority goes on from the time that it trusted, and its own clock can move that by 1.6% of the time that passes. If the clocks that it does hear jump,
  the time is in doubt until a majority decides, or the operator accepts either time.
- In a doubt, a deadline before the interval has passed, one after it works as usual, and one within it is neither enforced nor relied on. `TIME` gives the interval's end.
  After a jump back, lifetimes get `UNAVAILABLE` for the first 30 s, in case the doubt is short.
- A node that starts takes its time, and any doubt, from its peers. It expires nothing until a majority backs that time, or, if the clocks are up to 10 s apart, until a majority
  has passed the deadline. If all have just started, three nodes (or `replicas`, if fewer) must have answered too. They compare the clocks with the time that each has stored
  every minute, in `last-time.json`. So a sole survivor that has restarted sells no rental until most of its peers' machines run, or its time is accepted.
- A chain whose view only lacks a member expires keys even with no manager majority. A node deletes one more key for each deadline that clients set, and a write to an overdue key
  deletes it at once. `INFO` and the metrics count a key until it is deleted.
- While very many fields of a hash expire, a write that depends on the whole hash waits, and so do its connection's later commands on that slot. A write that names its fields goes
  ahead, unless the key has a deadline of its own.
