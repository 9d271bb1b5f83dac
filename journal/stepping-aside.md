# A late node steps aside, on its own word

The rules are [A1 to A8](../docs/design/protocol-managers.md#stepping-aside). [The design](commit-and-aside.md) was written first, and this entry says what became of it.
All figures are from nine nodes and three managers on four cores of a host whose load was two to four times its cores. So they are upper bounds.

## The problem

A write waits for the slowest of five. On 21 real machines two disks stalled by themselves, writes waited up to 13.7 s, and one of those disks was never removed.
On one machine, a disk with 30 ms syncs made 97% of its cell's writes late for good, and status said that all was well. A disk counted as slow only beyond
a sixteenth of the lease, for two leases, and its debt drained between stalls.

## What it gains

| One node | Before | Now |
|---|---|---|
| Its disk stalls for 0.6 s, with the limit at its least | The whole stall | The slowest write takes 107 to 135 ms (7 stalls, 6,000 operations a second). No error |
| It stalls for 0.8 s, with the limit where the host's noise put it | 815 ms | 131 to 253 ms (10 stalls, 12,000 a second). No error |
| It stalls every 3 s | 26% of writes late, for good | Three stalls are felt, as above, and it then stays out |
| Its syncs take 30 ms | Write p99 of 130 ms, for good | Out after 1.5 to 2.3 s. Write p99 17.0 ms, against 16.8 before the fault |
| Its syncs take 20 ms, under a light load | Writes 40 ms longer | 4.6 ms, as in the other chains |
| It pauses for 300 ms in every 3 s | Never acted on | Out at the third pause, after 6 s |
| All that it sends takes 60 ms longer | Never acted on | Out after 2.7 s. With 30 ms it stayed, beside peers that took 11 ms |
| It shares one core with eight busy loops | Write p99 of 107 ms | Out after 2 to 3 s. See [below](#waiting-for-a-core) |

The aim of 100 ms was missed on these cores. Of a stall's 120 ms, about:

| ms | Step |
|--:|---|
| 23 | The sync is overdue, and the peers have shown that theirs are not |
| 18 | The notices commit (M11) |
| 10 | The witnesses store them |
| 13 | The views commit |
| 23 | The members adopt 50 views, commit their markers, and report that |
| 15 to 35 | The managers store that the views have opened, in one commit or two (W5†) |
| 10 | The map arrives, the head asks for the majority, and replies |

Three of the managers' commits are a third of it. The first trial had one, since it had no notice and dropped the † clause.

On the real, shared disk, and with the host's load at four to five times its cores, the drill `stall` saw far longer writes: 0.4 to 1.6 s by itself, and 1.3 to 2.2 s beside
a second cluster on the same cores. The node stepped aside each time, but the peers' noise had raised the limit to as much as a second. Beside the second cluster the drill
failed its claim that some stall costs under a lease, and `late` missed the aim of 3 s after an outage, with 3.7 s. Both passed by themselves.

## Who judges

| Option | Verdict |
|---|---|
| A fixed limit on the node's own sync | The first trial. One busy disk under all nodes made 56 departures for six stalls |
| The tail names the member whose mark is last | Free, but only in a star, and a late head or tail makes everyone look late |
| Echoes that wait for a sync, and two accusers | The design. To see a stall in 20 ms, each pair needs an echo about every 10 ms (reasoned). An accusation also gains nothing: a node that cannot speak cannot hand back its promises, so its chains wait out the lease, as they do for silence |
| **Each node times itself, and echoes carry the figures** | Chosen. A stall is seen by a local timer, so echoes go eight times a second, and at once only when a sync is overdue. No node can have another taken out |

Four things stand between noise and a view:

- **The peers' worst.** The limit is twice the worst delay that the slower peers have had in 16 s of work, and a new node judges nothing for 6 s.
- **Proof that their disks work now.** Most peers must have begun and ended a sync in the second half of the wait. Idle ones are asked to probe.
  That they synced the same entry is no proof: a shared disk may have stalled just after.
- **The node's own standstills** are taken off the wait, and large entries are allowed 20 ms a megabyte.
- **The notice** is a commit and a sync at most witnesses. So on slow managers or a slow shared disk, the wait grows by itself.

Noise made no node step aside, in about 30 minutes of drills and tests. Those often ran two clusters at a time on the four cores, and most were on one disk that seven other builds shared.
A bug did, once: a round with no answer kept the last round's trip. After a partition of 21 s, one answer that had been held back thus filled every round, and the healed node stepped aside.
With the peers' worst left out, a minute's run had two false claims, and both were taken back before their notices were stored.

**A wrong guess:** the wait first began again at every timer that was 5 ms late. On busy cores that is nearly every timer, and 9 of 12 stalls of 2 s went untold.
**Another:** a slow disk was first compared with the peers' longest sync of each round. With the syncs of real machines, that puts the limit near 40 ms (reasoned), so it is now their mean.

## It is a quarantine

A second kind of standing would have needed its own terms, learners, floor and status. So stepping aside is M6 with another trigger, a term that starts at 1 s,
and places that are kept. The planner's part is about 100 lines.

- **A node that stays late is replaced after 15 s,** or in a large cluster after as long as its copies would take, up to `node-wait`. The design said `node-wait` always,
  which would leave chains short for five minutes where a copy takes a second.
- **A newcomer still joins as the tail.** Before the tail, it could become the head of a view whose proven member is behind it, and V2 would need a new order. For a minute it is then
  the tail of all its chains. A return costs one view for each chain, and the slowest write in it took 10 to 65 ms.

## What a short chain costs

| At 1,000 writes a second | Whole | 50 chains of 90 short |
|---|--:|--:|
| Write median, ms | 4.2 | 4.5 |
| Write p99, ms | 12.6 | 16.3 |
| The managers' cores | 0.07 | 0.32 |
| The nodes' cores | 1.83 | 1.82 |

That is one run, and W5 is unchanged. The managers' share does not grow with the writes, since they hold at most 1,000 rounds a second, and a third of it is Raft's heartbeats.
To log a write while the manager is asked would hide the round, and a confirmation that lasted 50 ms would spare most rounds. Either lets a short chain take a write that came after the majority went,
which the simulator checks, so neither was built.

**In an outage,** the chains that are short by choice refuse writes until the majority is back, even if the disk recovers. With one node of nine aside, all 64 chains served reads and 28 took writes.
All took writes 2.6 s after the managers' start. One stall exposes a cell to that for its own length, and for 1 to 1.3 s more.

## A second person's trial

**What held.** Pipelines of appends, reads and writes with no effects, `WATCH` loops, transfers, and reads at every node ran for six minutes in all on real processes, while disks stalled and the
stalled node or a mate was killed, stopped, paused or cut off, or the managers' majority went. Nothing was lost, doubled, reordered or stale. In the 7 steps aside of the calmest run, no plain write failed.
So did 720 seeds of the simulator's story. Floods of reads and scripts at one node of one thread made no claim.

**Two things were mended.**

- *A node that was aside from only some chains stayed in the others for good.* In three regions most nodes are their region's last in some chains. Being quarantined, such a node was no longer
  judged by its peers, and those chains could be neither moved nor drained. It now leaves them after 15 s, as under M6. With three replicas, no node steps aside.
- *Sound nodes claimed stalls.* In a whole run of CI, 10 did in the tests and 5 in the drills, the latter after 29 to 60 ms. None became a view, but only
  because the notice took longer. That host stops single cores for 50 to 125 ms, and several drills fail on any view. So a node now probes its own disk halfway to the limit.
  If the probe gets through, only one thread or request is stuck, and the sync has 500 ms more. That is the price: one sync held for 0.4 s now holds writes for 405 ms, and not 86.
  A stall of the whole disk cost 101 ms, against 87 (one run each). A higher limit would have slowed every true stall instead. That the probe removes the claims in CI is reasoned, and was not yet seen.

A link that lags by about the limit (30 ms, beside peers of 4) takes its node out and back, until the doubling terms end that.

## Waiting for a core

**A starved node was not caught.** Its timers were only 4 ms late, against a limit of 19, since the kernel soon runs a thread that has slept. What suffers is the work between.
So twice a second a node at work reads each thread's `schedstat`, and its echoes carry how long it has waited for a core, and how much CPU it has used.
One that waits far longer than its peers, and uses no more, is starved. One that uses more is only busy, and its work would follow it.

| Six nodes, 20,000 operations a second; one shares its core with eight busy loops. One run each | Calm p99, reads and writes, ms | From 4 s on | Its places |
|---|---|---|---|
| Before | 1.8, 4.2 | 11.2, 24.1 | Kept |
| Cured once its wait has halved | 1.2, 2.5 | 10.4, 18.8 | Left after 2 s, and came back twice in 13 s |
| **Cured once its wait for each second of work is like the peers'** | 1.4, 3.3 | 2.0, 7.5 | Left after 3 s, and stayed out |

A learner uses a third of a member's CPU, and so waits a third as long, which the first rule took for a cure. The aim of 1.5 times the calm p99 is met for reads and missed for writes,
whose chains are short (W5), and whose five other nodes had three cores. In the drill `late`, thirteen processes share four cores and each node waits 0.5 to 1.4 s a second.
The starved node's 2.3 does not stand out there, so that drill only reports.

**The same count explains false steps aside.** We ran `TestALeavingNodeSendsItsClientsElsewhere` on two cores beside four to eight busy loops. In three runs of three, a node that had just restarted
called itself late: syncs of 59 and 69 ms against its peers' 7 and 13, or pauses of 792 ms against 98. It was catching up, while every node waited 2 to 3 s a second for a core.
The least delays now grow with the peers' wait beyond 500 ms a second, which puts each of those under its limit (reasoned from the figures).

That test's own errors came as nodes *joined*, on cores that gave it half of what it uses. A view then took over W7's 1.3 s to open, with the managers' commits at 230 ms and the newcomer's syncs at 90 to 800.
**A wrong guess** was that loaders at a low priority held the process up: the test failed alike without that priority. A newcomer could wait with its joins until it has caught up with all of its chains. That was not built.

### Tested by someone else

**No sound node called itself late.** Six nodes on four cores ran 12 s each of even load, three hot players, saturation, and pinning that put three nodes on one core and the rest on one each,
and then much the same under the race detector. The plain build also ran beside eight busy loops. Every ledger was correct. `crash`, `alike`, `late`, `TestDrillsCatchBrokenLeases` and a roll from e1856781 passed, and every mutant is caught.

**A node that stays starved comes back.** It left after 2 s. Once it had been replaced it had no work, which passed for a cure: it was released after 17 s, and left again 4 s later.
Meanwhile the worst second's p99 was 112 ms for reads and 238 for writes. When it was cured and took its chains back, the writes' p99 over 12 s was 496 ms (one run). Only A7's doubling terms slow that cycle.

**Four changes to the checks were undone or moved.**

- A longer wait in `awaitEven` after a step aside, and six cores for the test of a leaving node, were only more room. Both are as they were. That test passed twice on three cores.
- `alike` crowded the cores first, which raised the limits for the stalls that followed. It now does so last.
- `late` began an outage 0.3 s after a starved node's cure, when that node may still step aside (reasoned). It now starves the node last.

**Reasoned, and not tried.** A resting peer answers with the figures that it last had. In a cell of over a dozen nodes with one chain at work, a crowded machine could so look like starved members.
A client port in the ephemeral range can be taken while the store opens, and the node then stops with that error. Also not tried: a cgroup's quota, and TLS.

## A return needs evidence

On [21 machines](twenty-one-machines.md#with-faults) a node with a slow link came back after 17 s, still late. So did the starved node above, on one machine.
Both times that is the grace of 15 s, a second for the first copies, and the term of 1 s.

**The first guess** was that new and unheard peers left the node with no yardstick, which it took for a cure. It did take that for a cure. But six nodes that all know each other show the same 17 s.
What both runs share is that the copies slow the peers, and so raise the limit (reasoned). The simulator's scene `stayLate` stages both, and idleness too.

| Option | Verdict |
|---|---|
| Keep the verdict while there is no yardstick | Not enough, and a node that has lost all its peers would stay late for good |
| Judge for good by the peers as they first were | A node whose peers have all become as slow would never return |
| **Cured once it is well within the limit that it first broke, or once nothing has upheld the verdict for 20 s** | Chosen |
| Terms that grow fourfold | The third stall would outlast the grace, and cost a copy of every chain |
| **A term of 3 s for all but a stall, and of 15 s once the node is being replaced** | Chosen. The second also covers a disk that is only ever late by many short stalls |

| Six nodes on three cores, 15,000 operations a second; one is moved to a core with eight busy loops. One run each | Out after | Then |
|---|--:|---|
| Before | 26 s | Back after 17 s, still starved |
| With the rules above | 6 s, for slow answers | **Back after 5 s, still starved,** since a learner answers sooner. It then stayed in |
| And a node that lacks cores while it is late must also be cured of that | 2 s | Out for the 44 s that it was starved |
| The same again | 7 s | Out for the 21 s that it was starved, and back 17 s after its cure |

So the time to leave still varies widely on these cores, where the peers wait 0.2 to 0.4 s a second and the limit is near what the starved node waits.
The price of the longer terms: in the drill `late`, all is well 4.4 s after a cure, of which 2 s are new.

## Stolen cores

On 21 machines, the writes' p99 went with the share that the hypervisor took from the worst node. Two nodes lost about 60% for a minute each. But some node had lost over half in 122 of 264 spans of 2 s,
and every departure and return was felt. So the rule is narrow. **Its figures are reasoned from that run, and it has run only in the simulator.**

- A node is late once it has lost half of its machine's time over 10 s, and three times what its slower peers have. It is cured below two thirds of that.
- It reads the whole machine's count, so the nodes of one machine never stand out. A peer that has rested says that it loses everything, so an old figure accuses nobody.
- It leaves only if no other node of its cell is aside, and at most one in 100 of the cluster's, plus one. The cell's second place is kept for a sick disk.
- Three of that run's five departures were for stalls of 29 to 52 ms on such machines, which cost less than the change of view. A machine that loses half of its time more than its peers' is now allowed 100 ms more for a sync.

## The return and stolen cores, tested by someone else

Six nodes on three busy cores, one run each. Every ledger was correct, and no request failed.

| Fault | What happened |
|---|---|
| A node shares a core with 24 busy loops for 13 s. Then the load ends, and all cores are crowded | Out after 4 s, and back 6.5 s after its cure |
| With 80 loops for 26 s, and the load goes on | Out after 2 s, replaced, and back 18 s after its cure |
| With 8 or 24 loops, while its peers wait 0.24 to 0.55 s in a second (two runs) | **It stayed in** |
| A disk that is slow only while its node is a member. A peer is killed and restarted | Five departures in 30 s, with terms of 3, 6, 4, 8 and 48 s. It logged two claims |
| Three nodes and the managers run e1856781, and a new node's disk is slow for 6 s | No claim and no probe, since no echo is sent below format 11. Writes waited for that disk |

**One way never to return** [was found in the model, and mended](bugs/starved_node_never_returns.md). The five minutes are reasoned. A node whose peers are all silent is cured after 20 s, which now has a test.

**Dropped attempts as a starved node leaves** were seen once by the author (3,808) and once here (195). The bench gives up a silent connection once its node is in no chain, and tries again elsewhere, which would explain both (read in the code, not traced).

**Reasoned, and not tried.** Stolen time is the whole machine's, so pinning to unevenly robbed cores moves nobody.
A flood hides a head's slow answers and so may pass for its cure, but a node that is aside heads nothing. Also not tried: a real hypervisor's theft, regions on real processes, and TLS.

## Measured, and left alone

| One run of 50,000 operations a second, the median second's p99 in ms | Reads | Writes |
|---|---|---|
| One node loses 1% of its packets | 2.7, against 2.5 before | 14.0, against 11.8 |
| One disk takes 100 ms for each read | 3.3, against 8.5 on a host that was then busier | 13.0, against 22.0 |

Neither node steps aside, and neither needs to: [lost packets](lost-packets.md) are sent again early, and [slow reads go elsewhere](cold-players.md#a-slow-disk). With loss, 2 seconds of 20 still had a p99 of over 75 ms.

## What is left

- **Three sick disks of nine within 16 s count as noise,** and later stalls of that length are then waited out.
- **The old limits for slow disks and late answers stay** (`diskWatch`, and M6's complaints). They alone serve format 10, chains of three, and a node that is late from its own work.
  They are also what makes the simulator's main story remove a member that still answers. To delete them, first give every story echoes.
- **A node that returns is the tail of all its chains** for a minute (A8). The view that admits it could move the old tail behind it, but the chain would then have one proven member fewer until that view opens,
  and V2's exception for a moved member assumes that all before it are proven. That was not built.
- **A replacement is felt.** As 50 copies began and joined on these cores, the slowest write took 0.4 to 0.6 s.
- **A map that changes the stored summary waits for the disk** (M5). That is one in 10,000, or a change of the settings, the nodes or the slots. Views still reach the node from its mates (V3).
- **The Go client gives up a connection** that has been silent for 300 ms, if its node is in no chain. That includes a node that is aside. Such a node answers its kept replies
  within milliseconds, so one that is silent for so long is better left (reasoned). No run met it.
- **A node that restarts slowly is replaced,** in a cluster whose copies take less than the grace (C6), and then gets chains back by copying.
