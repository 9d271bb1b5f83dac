# Stars: a commit in three hops, and a smaller steady state

[commit-and-aside](commit-and-aside.md) chose the rule. This entry has what building it showed, and what the work on the cost of 400 chains gained.
All figures are from a shared host with a load of 20 to 190 on 32 cores. Five nodes and the generator shared four of those, with their data in memory.

## The problem

A write's entry and its mark each went down five members, and the commit came back: five hops, during most of which its keys were dirty somewhere.
Replication's logic and marking keys took 2.0 µs an operation at the peak, and peers' packets 1.1. The [prototype](limit.md) takes 0.13 and 0.16.

## The star

The head feeds every member, each marks to the tail, and the tail commits. Package `flow` turns a view's shape into three spans of mates: the feeder,
those who are fed, and those whose marks are gathered. The rest of the code asks only for those, but for the form in which a mark travels.

| A lone write, three runs in turn at a load of over 130 | Median, ms | Writes in 4 s |
|---|---|---|
| A line | 10.1, 8.3, 11.8 | 331, 297, 265 |
| A star | 7.5, 7.0, 7.3 | 387, 441, 418 |

Each hop there waited for a core, so only the ratio means anything. It is about 0.7, where the hops alone would give 0.6.

### What rested on the line (reasoned, then simulated)

In a line, a proven member's log was a prefix of its predecessor's, so it never truncated. In a star, a new head may hold less than the others.

| Rule | Holds, since | Or changed |
|---|---|---|
| V2, C3, C8, D4's bounds | They need only that every member synced what committed, and that one view's logs are prefixes of its head's | |
| R2, R6 | The tail still marks only as it commits. A proven member never truncates what has committed, so an answer's point is in its log | |
| R4, R5 | | A truncation lowers the mark and starts waiting reads over. Without that, a new tail waits for an entry that will never come |
| R1's dirty set | | A place holds only a key's newest entry. So a truncation cannot clear it, and lowers it to the last entry that stays |
| V4's exchange | | See the first surprise below |
| C7 | | See the second |
| S4, S5, S9, B1 to B3 | A step that a proven member lacks has not committed. A cut is checked by position. A seal is worked out again as the next marker is applied | |
| L3, L4, W5, W8 | Each member already obeyed them for itself | |
| L12 | A member with an entry in flight stays awake | It sends its mark again on each beat, as a feeder repeats its log's end |

Three things were not in the design:

1. **A proven member can seem stranded.** It ends in the marker of a view that never opened, and has missed commits that the next head no longer keeps. It can then
   name no point where the logs meet, and the planner never removes a proven member for that, so the view would never open. A feeder that finds no meeting point now sends
   all that it has not applied, which a proven member can always take. A head reports the *last* member that it cannot bring level, since the proven ones come first.
2. **A committed write can rank below a gap.** View 3's head lacks a write and never opens, and view 4's head commits it. If all of view 4's disks are then old,
   C3 may go on from view 3's marker, which outranks the write. A true disk that returns would have dropped the write unseen. It now sets aside what comes before its marker.
   So does a damaged one (D4). A copy that has the write and not that marker [still drops it](#what-a-tester-found).
3. **A star's mark is another kind of message than a line's.** Managers that are rolled back can issue one number twice for the same members. If the shapes differed,
   a line's tail would take one disk's mark for all. With two kinds, such a view only fails to open.

The first two were found by reading, and each has a story in `testdata/star`. The simulator found no bug in about 15,000 seeds, of which 8% truncate a proven member's log.
It tells replicas of other shapes than the planner's in four seeds of seven, since the planner alone would never put a line after a star in one region.

Two checks had rested on the line too. "A moved member joins anew" was caught only because a proven member truncated, which is now allowed. Releases from before
format 11 still need that rule, so the seeds with only lines keep the old check. And a test kept a write from three members by freezing the first of them.

The design lists a mutant for "commit on five marks at another member". Only the tail hears marks, so the mutant has the head commit on its own.

### The price

A head sends each entry four times. With heads spread evenly, every node sends as much as before. But one chain that takes large writes alone, as the target of a move does,
is now limited to [a quarter of its head's link](#on-slow-links). That is why regions keep the line.

The planner gives every new view the right shape. After an upgrade, it issues a view of the same members to 16 chains of a cell every quarter of a lease, so 400 take about six seconds.

## The steady state

A profile at 12,000 writes a second showed no slow code. A third of the cost was the prefetches themselves, which fetched some forty lines on six pages for each of a write's 23 events.

| Step | What it does |
|---|---|
| One piece of memory | The gate, the `Flow`, the log's first two entries and the links lie at the start of the `Replica`. An entry or a mark needs about twelve lines, and no view and no mate's record |
| Eight dirty keys in the gate | The table of 4 KB is made, and looked at, only when a chain has more |
| Signals | An open star's entries, marks and commits are records of 35 bytes, sent on a link that the replica keeps. No `Message` is built, and no name is looked up |
| Early returns | An entry leads to nothing until its sync, and three marks of four raise nothing |

These were measured together, as the CPU of `chain`, `peer` and `node` over that of `command`, which did not change and so cancels the host's noise. The load was 50,000 operations a second, a fifth of them writes.

| | Three runs in turn | `chain` | `peer` | `node` |
|---|---|---|---|---|
| The star alone | 2.71, 2.49, 2.54 | 1.02, 0.90, 0.91 | 0.55, 0.51, 0.54 | 1.14, 1.08, 1.09 |
| With these steps | 2.25, 2.08, 2.32 | 0.86, 0.76, 0.85 | 0.44, 0.43, 0.48 | 0.95, 0.88, 0.99 |

That is a seventh less, or about 3.5% of a node under that load. **The aim, that 400 chains cost what five do, is missed.** That is judged from the profile, since the one run with five chains was spoiled by the host.

### Not built

| Idea | Why not |
|---|---|
| A node's flows in one array | A `Flow` is of no use without its log and its gate, and would add a place to fetch. The heap is in huge pages already |
| One dirty set for the node | A place is free once its own chain has applied the entry, so a shared table must look up other chains. Eight places in the gate cost no further line |
| Three lists in a frame | One list of fixed records is as quick. And order matters: in a first form signals overtook messages, so new entries could keep overtaking the answer that fills a gap |
| Encoding an entry once | It is five words and a copy, 0.3% of the profile for all four links. The checksums are twice that, but they are the frame's |
| A slab for received entries | Decoding them, mostly allocation, is the largest single item, at 1.7% of a node. But the feed keeps a quiet chain's entries for long, and each would pin a whole slab |
| A flag that says "nothing unusual", with a second path behind it | It would save five lines in a row, which arrive together, and add a cached fact to keep true |

### What stands in the way

What is left is flat, and is mostly first touches of memory: the node's own record of a replica and its lock, the replica, the entry's bytes, and the chain in the log, the store and the feed.
A write makes 23 events on five nodes, and each finds all of those cold. Only fewer events would change that, and so fewer streams: the prototype's five cost 0.86 of its 400.
Each chain with a write also gets eight ticks a second, which is a fixed cost of about a twentieth of a core for five nodes.

## Stale seeds of mutants

Any change to the protocol outdates every seed in `catching-seeds`. Seeds that are 256 apart play the same stories, so the search now tries those first.
A refresh then took 10 minutes on about eight cores, and a run with good seeds 2.4.
The six rarest mutants needed 500 to 1,700 such seeds each. Their cases are now staged in `rare.go`, where each seed that plays a case catches its mutant. The next rarest need about 250.

## What a tester found

- **Held on real processes,** under checked counters: heads killed with entries that only later members had, and then the next head, a middle member or every node, within 0 to 1 s.
  Proven members truncated 160 times, 8 of them under waiting reads. Part of that was amid splits, merges and 45 backups, whose cuts were checked, and part just after a roll from `e1856781`. `picket upgrade` under load gave no error.
- **Held in the simulator:** 400 seeds in which a head steps aside while the next lacks its entries (A5), and 5,000 with up to three changes of head in a row, of which 43% truncate a proven member. One of those failed, as below.
- **The model of damaged logs knew only lines.** It now feeds in both shapes, which makes 12,132 states of 8,879, and all pass.
- **What is left of the second surprise.** An old snapshot has a write from when it was in flight, and another has the marker of a view that lacked it. A later view commits the write, and all of that view's disks are then gone or old.
  The chain restarts from the marker, and the first snapshot truncates the write's last copy, with no file in `aside/`. An ordinary power cut during a failover leaves the same two logs, and must not need an operator.
  The managers could tell the two apart if they had stored that a later view opened. That would take a new field in the gap, and would miss a copy that a snapshot replaces, so it was not built.

### On slow links

One chain took 1 MB values from eight clients for 14 s, and another took single bytes. Each node's outgoing link was capped. These are single runs, on cores that were shared.

| Mbit/s | Large writes: line | Star | The other chain's median: line | Star |
|--:|--:|--:|--:|--:|
| 1,000 | 803 | 408 | 20 ms | 120 ms |
| 200 | 206 | 79 | 70 ms | 910 ms |
| 100 | 167 | 18, and [41 errors](bugs/star_head_fills_its_link.md) | 50 ms | 2 errors |

The other chain suffers since it has that head as a member, whose marks wait behind the entries.

### Taking turns at a full link

**Decision: a head runs no write while one of its links has over 512 KiB to send,** and its node's chains take turns there. A write that waits has not run, so nothing is in doubt, and a link that moves counts as progress (W7).
A data socket keeps at most 256 KiB unsent (`TCP_NOTSENT_LOWAT`), so that the queue is where it can be seen.

The load is the one above, at 100 Mbit/s, on four shared cores. Each row adds to the one before (measured, two runs each but for the first).

| | Large writes | Errors | The other chain's median |
|---|--:|--:|--:|
| eba6c2f8 | 21 | 34 | |
| Heads take turns | 24, 24 | 44, 65 | |
| A node is not late for its own flood | 49, 48 | 1, 0 | 990, 310 ms |
| A turn waits for room, and marks and commit points pass a full link on the probes' connection | 49, 49 | 0, 0 | 47, 47 ms |

- **My wrong guess** was that the turns would be enough. The errors came with the changes of head, after which the old head forwarded every value over its full link.
- **A flood is a full link while the node sends over twice what it receives.** A node whose network is slow under an even load sends no more than it receives, so it still steps aside (reasoned).
- **A star still carries under a third of a line's large writes** on one chain, since 49 are what the head's link can send four times. A small write at the same head waits for its turn: 1.5 s beside three flooded chains.
- **With all 24 chains of six nodes flooded** by 48 clients, 4 writes of 303 still failed. With eba6c2f8 and `e1856781`, over three quarters failed, and at most 70 succeeded (one run each, side by side).
  A chain's turn at one link adds its entry to three others, however full those are, which is the likely cause (reasoned).
- **It does not help a bulk load with one very slow member.** Eight nodes loaded real saves, with one's link capped both ways (one run each). At 100 Mbit/s no build failed a write, and all took 21 to 23 s.
  At 25 Mbit/s there were 354 errors for `e1856781`, 285 for eba6c2f8 and 357 with turns. What seven heads may each keep in a link is then 2 s of that member's time (reasoned). With no cap, the load took 8.2 s before and 8.6 after.
- **Not built:** charging the clients' window four times. It lets a write of each client pass after 100 ms without a turn, and the node that forwards a write knows nothing of the head's links.

#### Tested by someone else

Nothing was found in the turns, or in [the later sync](schedule.md#a-later-sync). Each figure is from one run on four shared cores. Clients sent 500 KB values and pipelined counters, and checked that each count rose in order and was there at the end.

| | eba6c2f8 | With turns |
|---|--:|--:|
| 200 Mbit/s, three flooded chains, a pause, a kill and a head's stop: large writes and their counters that were refused or in doubt | 38 | 0 |
| The same: small ones | 260 | 77 |
| 200 Mbit/s, an even load of 4 KB values for 10 s: writes, of which none failed | 56,400 | 53,400 |
| Three regions, 12 s: large writes and their counters, of which none failed | 582 | 558 |

- A roll from `e1856781` amid a flood, and TLS with a paused node, lost and reordered nothing.
- **The simulator's links were never full.** `TestSeedsWithFullLinks` now fills them: 700 seeds passed, and a head that both runs and holds a write is caught. The 66 mutants of the rules on writes, stars and A1, and a few others, are still caught.
- **Unit tests alone were less strict than the script that they replaced,** since none joins a node's links to its replicas. It is back, with the old case as its control. Its flood of every chain failed one write in one run of three.
- **Not tried:** the other mutants, a slow disk with the later sync, and a node that is slow while it floods.

## Net lines

About +800 in the product, and +300 in tests and the simulator. Much of it gives old state new types: `flow`, `dirty` and `question`.
