# An independent check

Written by someone who wrote none of the system, from its documents. Run it again with

    go run ./test/audit -seed 1 -duration 5m

It starts 7 nodes and 3 managers with 16 chains, and caches of 2, 16 and 256 MiB. 49 clients, seven on each node, send plain
commands and TXNs: direct and forwarded, alone and pipelined, with IDs retried, repeated, raced and misused. Every write
appends a token to its account's log, so the last read of that log gives the order of writes, and no search is needed. A
model of the commands replays that order, and must explain every reply within its time and its place in its pipeline.

## What was run

| Commit | Seed | Faults for | Episodes | Commands | Reads served | Writes acknowledged | INDOUBT or no reply |
|---|---|---|---|---|---|---|---|
| 781b3e5 | 1 | 90 s | 11 | 1,078,302 | 618,613 | 107,924 | 908 |
| 781b3e5 | 3 | 5 min | 38 | 3,206,232 | 1,777,563 | 346,674 | 3,506 |
| 781b3e5 | 4, `-pause 1ms` | 2 min | 16 | 4,521,405 | 2,359,496 | 211,438 | 1,551 |
| cb7d01d | 5 | 3 min | 24 | 2,358,255 | 1,301,216 | 269,412 | 2,398 |

Writes include repeats. Most other commands got MOVED, since direct clients ask at random. The machine was shared and overloaded.
Each kind of episode ran 10 to 12 times: the managers killed or cut off within 2 s of a node's wiping; a node cut off from all
but its clients; ten overlapping kills, pauses, partitions, one-way cuts, delays and slow disks; four nodes wiped at once; everything
killed and three disks rolled back; a file garbled, halved or removed; a manager wiped during a node's pause; SIGTERM during a backup.

## The promises

| Promise | Source | Verdict |
|---|---|---|
| No acknowledged write is lost while one replica of the current view keeps its disk | promises.md | Held |
| Each key is linearizable from any replica, and no value that was read is undone | promises.md | Held |
| The keys of one command or TXN are read or written at one instant | commands.md | Held |
| A replica without its lease serves nothing | promises.md | Held |
| No replica acts on an old view, or takes a write from an old head | promises.md | No effect seen; clients see no more than that |
| Without a majority, views are frozen and short chains acknowledge no write | promises.md | Held, on 136 short chains; tried with plain writes |
| Whole chains serve meanwhile | promises.md | Held, but the test is weak: one read and one write each in 4 s |
| Writes resume within 10 s of the majority's return | promises.md | Held, on every chain in 12 outages |
| A request ID is applied at most once, and a repeat gets the first reply, even a refusal | promises.md, commands.md | Held |
| Other steps under a used ID get IDREUSED, and an old UUIDv7 gets IDEXPIRED | commands.md | Held |
| TRYAGAIN, MOVED and REFUSED mean no effect; a node never applies a plain write twice | commands.md | Held |
| A pipeline's commands on one slot take effect in order | commands.md | Held in the record; **one breach found by reading**, and mended |
| A learner misses no write; replicas are equal; `verify` says so | promises.md, backup.md | Held, on chains of a few MB |
| A node with an old, empty or damaged disk comes back by itself, and serves nothing wrong | promises.md | Held; **two crash loops mended** |
| A manager with an old or empty disk does no harm | protocol.md | Held |
| A backup is one commit point per chain, with all that was acknowledged before it, and the IDs | backup.md | Held, for each run's last backup, restored to a new cluster |
| No client can crash a node | implied | **Failed within 20 s of the first run**; mended |

**Not checked here:** read throughput on a hot key; a 5 GB copy; 400 chains; an answer within 1.5 s; scans; RESP3; the limits on
sizes and memory; all of security.md; forgetting IDs after 24 h; `min-replicas` 2; `node lost`, `drain`, `manager replace` and
`rebuild`; an interrupted restore; clock rates. A kill is no power cut, since the kernel keeps what was not synced, and no run
filled the 1 GiB log, so no segment was retired. Other tests cover most of these, but they are their authors' own.

## Can it fail?

Every run ends by doctoring its own record in nine ways, and by inverting each claim about leases and outages, and fails unless the
checker objects. I also broke the system in five ways, with one run of 5 to 32 s each:

| Mutant | Result |
|---|---|
| The cache is filled even if the key has changed | Caught: stale reads |
| A read does not check the lease | Caught: stale reads |
| A short chain does not ask for the majority | Caught |
| A forwarded write that may have left is sent again | Caught: a write out of order |
| A write does not wait for the reads before it in its pipeline | **Missed.** It must commit before they run, which is rare. A server test covers it |

## Findings

The bugs are in [first-bugs.md](first-bugs.md). Reading the store's cache, spills, rotation, recovery and Install found no wrong answer.

- **Seed 5 first failed with nine chains gone, and the fault was the audit's.** It saw every chain whole, waited up to 2 s, and wiped four
  nodes. Meanwhile two others had been removed as slow, over a second after their faults had ended, so every member of those views was
  wiped. The store stayed down, as it should. The audit now looks again just before each episode, and excuses nothing. The lesson is real,
  though: removing slow members spends the margin that promise 1 rests on. promises.md now says so.
- Nothing scrubs. Damage in a table is found when it is read, which may be when that replica is the last. Run `picket verify` now and then.
- A garbled `identity.json` or `notes.json` still stops every start, on purpose, with a message that says what to do.

## Tests that their authors changed

| Change | Verdict |
|---|---|
| `TestPowerCutDuringInstall` takes no clone inside `Link` | As strict: one is still taken before and after. It now also demands both outcomes |
| The store's model compares in full only now and then | **Weaker:** `Keys` from a middle key and probes under `AllKeys` were gone, and a run could end uncompared. Restored, and for every chain |
| The store's harness, once `Apply` was synchronous | As strict |
| The managers' fake node keeps its newest map | Right, but it would hide a session that went back. That is now an error |
| The managers' snapshot test sends 150 commands | Enough, narrowly, and nothing checked that a snapshot was sent. Now something does |
| `TestSpareReplacesALostNode` dials anew | As strict about the data. A client that outlives every node it knew is no longer tried |
| `TestSecurity`'s probes | Sound: each must also let a server in. An admin's access to backups on the peer port is not probed there |
| `TestAgainstRedis` follows Redis's cursor | As strict. It skipped without `redis-server`, which CI now installs |
| `moment` holds the managers first (079f0e0) | As strict: 30 half-told chains are still demanded |
| Drills on small machines (3290da5) | **Lighter** after a failure: 200 a second, from 1,000 on two cores. Unchanged from eight cores up |
| Reads behind a silent tail (3290da5) | Weaker, with a promise that was corrected. It does not check that a refused key was dirty |
| The simulator rests before unattended deaths (e3cff05, 1bd4304) | **Narrower** after failures. The race that it avoids is real, and is now a stated limit |

These came later, and were judged by another reader who wrote none of them.

| Change | Verdict |
|---|---|
| The audit looks again just before each episode (cb7d01d) | As strict: no check changed, and an episode was always meant to start on a whole cluster. It cannot notice a healthy member's removal between episodes, and never could |
| The late snapshot goes to a wiped learner (2479b17) | As strict: before and after, it fails only if *both* of `Install`'s guards are removed. **Tightened:** each guard now has a scenario that fails without it alone, and one of them is a learner with a log again |
| `tamper` forges the odd replica through the store (f3b3c69) | As strict. With a digest made blind to that one value, `verify` finds all equal and the test fails, so the forgery changes nothing else |
| The small `catch-up` loads at least 1,100 entries, from 300 (f14eebd) | Stricter: a shorter chain is replayed, and has no copy to interrupt. Each fault must still be shown to come in the middle of one |
| `moment` makes nodes deaf to the changed chains, in place of cutting links (0cc9de1) | Stricter: 30 chains must still be split a whole lease later. Whole chains no longer suffer the cut, which no promise covers. The watch for new views begins three leases into the outage, not two |
| `slow` takes two different victims (0cc9de1) | Stricter: a victim that had already left every chain used to pass |
| `overload` doubles the load until the cluster falls behind, and offers more if it catches up (0cc9de1, 5e1002b) | Stricter: the load only rises, no limit moved, and a removal during any flood still fails it |

The drills had a third review, for whether any change asks less of the system.

| Change | Verdict |
|---|---|
| `moment` picks a victim that holds all five places | Stricter: heads, middles and tails are all lost, and that is checked |
| It holds the managers back before the fault, and splits chains with the `Deaf` hook | Sound. The hook only loses messages, as a network may; the split is counted from the nodes' own answers |
| With `min-replicas` 2, a chain with a silent tail may refuse reads | Weaker, and rightly: only the tail knows a dirty key's fate (R2). The lease must hold and most such chains must serve. The drill cannot tell that a refused key was dirty; `internal/protocol/chain/testdata/outage` covers the rule |
| Small machines run 128 chains at 200 operations a second | Weaker in load, with the same claims and the same 30 chains. It does not stand in for a full-size run |
| `overload` offers more | Stricter: it fails unless the cluster falls behind, and it found three bugs |
| `slow` uses two victims | Stricter: a victim that was still shunned had no chains, and would pass untested |
| Probes refresh their route after MOVED | Sound: the MOVED is still recorded, and still fails a claim of service |

## Repeated after the last fixes

By a second reader who wrote none of the system, with the audit unchanged, on a machine with 2 to 4 times as much work as cores.

| Commit | Seed | Faults for | Episodes | Commands | Reads served | Writes acknowledged | INDOUBT or no reply |
|---|---|---|---|---|---|---|---|
| 72b0b56 | 6 | 4 min | 31 | 2,799,620 | 1,486,614 | 281,559 | 2,998 |
| 72b0b56 | 7 | 4 min | 29 | 1,958,140 | 1,057,496 | 167,922 | 2,923 |

Both passed at the first try, and caught all nine forgeries. Each kind of episode ran 7 or 8 times.

| Promise | Verdict |
|---|---|
| 1. No acknowledged write is lost | Held |
| 2. Each key is linearizable | Held |
| 3. Views are fenced | A node without its lease served nothing. No effect of an old view or head was seen |
| 4. Frozen without a majority; writes within 10 s after | Held, in 7 outages and on 85 short chains |
| 5. A request ID is applied at most once | Held |
| The other rows of the table of promises above | Held, within the same limits |

That table covers every promise of promises.md and of the requirements. What was not checked above is still not: of the requirements' three
failures at scale, the hot key's throughput, the 5 GB copy and the 30 half-told chains rest on the drills.

| Change to a test | Verdict |
|---|---|
| A credit when no save is free (7dae0db) | As strict, but **its diagnosis was wrong**. All four failures were on the chain of the most popular player, and a model of the saves fails only 2% of runs. That chain's replies waited up to 1.44 s behind broken chains', for over 3 s on end, with 67 open against a room of 64. The store was mended (dc20bd0) |
| That room widened to a chain's share of the backlog (304023c, my own) | **Weaker, and taken back.** I took the wait for unavoidable. The claim that it added stays: whole chains answer within a lease on a connection of their own |
| `TestBadInput`'s stranger gets only foreign managers (df80ff0) | As strict: the same refusal and the same check of the data. No test now gives a node a list that mixes two clusters |
| `checkFailoverAmidChanges` (1861b8a) | An addition, but **its excuse was too wide**: any chain with a move or a removal by choice. In 17,883 seeds that covered 93 chains, and one needed it. Now too few kept members must be alive as well (0c73e15), and those seeds pass. It still waits two leases after the faults |
| `overload` floods again (5e1002b) | As strict: once only, with more load, and the claims on memory, answers and removals span both floods |

With the room of 64 back and the store mended, `moment` dropped nothing on whole chains on the four seeds that had failed. **Seed 7003 missed
our own aim of 3 s** for writes to resume, with 4.19 s in one of its four outages; the promise is 10 s. The machine's load was
over 100 on 32 cores. The cause was not established, and the run was not repeated.

## Repeated after the warm-up, the silent-head check and held replies

By a third reader who wrote none of the system. The audit reached those changes only by chance, so it gained three kinds of episode and
one of pipeline, and lost no check:

- Three nodes of seven are killed and return with their data, so every chain must take one back, with its cache freshly warmed.
- A head is paused while other nodes forward its writes, and wakes after its removal.
- A head is paused or killed while the managers have no majority.
- One pipeline in 40 repeats a read of a hot key up to 63 times, among other reads and writes to that key.

| Commit | Seed | Faults for | Episodes | Commands | Reads served | Writes acknowledged | INDOUBT or no reply |
|---|---|---|---|---|---|---|---|
| ee9a0f9, audit unchanged | 8 | 4 min | 29 | 2,672,204 | 1,475,584 | 294,762 | 2,751 |
| ee9a0f9, audit extended | 1 | 2 min | 16 | 1,760,881 | 1,040,108 | 153,506 | 1,343 |
| ee9a0f9, audit extended | 9 | 4 min | 32 | 3,221,242 | 1,871,084 | 294,613 | 3,253 |
| 44bc171, after the fixes below | 10 | 4 min | 31 | 3,260,166 | 1,894,941 | 282,406 | 3,007 |
| 44bc171 | 11 | 4 min | 31 | 3,136,858 | 1,797,437 | 275,589 | 2,675 |
| 412a030 | 12 | 4 min | 31 | 3,194,060 | 1,827,510 | 283,882 | 2,668 |

All passed at the first try and caught all nine forgeries, on a machine with up to four times as much work as cores. Two mutants were
each caught in one run of about 40 s: a hot key's shared ticket that outlives a write in its pipeline, and a forwarded write that is sent again.

| Promise, at 44bc171 and 412a030 | Verdict |
|---|---|
| 1. No acknowledged write is lost | Held |
| 2. Each key is linearizable, and a command's keys are read or written at one instant | Held |
| 3. Views are fenced | A node without its lease served nothing. No effect of an old view or a woken head was seen |
| 4. Frozen without a majority; whole chains serve; writes within 10 s after | Held, in 9 outages and on 103 short chains. No chain with a silent head took a write in an outage |
| 5. A request ID is applied at most once; IDREUSED and IDEXPIRED | Held |
| TRYAGAIN, MOVED and REFUSED mean no effect; a pipeline's order on one slot | Held |
| Any node serves any command, also after a head has moved | Held |
| Learners, old and damaged disks, backups | Held, within the limits of the first check |
| An answer within 1.5 s | Not checked by the audit. **One breach found by reading**, and mended |

What the first check left out is still left out. The audit's clients wait for each pipeline's replies, so they could not have met the first of these:

- **Held replies had no bound.** Each new read of a dirty key renewed the wait. In a steady stream of them the first reply came
  after 667 ms, when the stream ended, and only 128 KiB of output would have ended it sooner. Mended in 1277f84.
- **The warm-up could cache part of a key**, if a lower field was added between two iterators. No command could do that, since every key
  has an empty field, which sorts first. Mended in 1277f84.

| Change to a test | Verdict |
|---|---|
| The generator drops a socket that was idle while its node died (a541f1f) | The test was wrong. n3 was the head when it was killed, so a write could notice first. The EOF came 0.4 s after it rejoined as the tail, 26 s later, while one process answered every probe on both sides of that instant. The record does not name the socket, but a test reproduces it. As strict: a socket is given up only after another has failed a request |
| That test (ee9a0f9) | **Flaky**, about 1 run in 100: it sometimes broke a deliberate repeat, whose errors are not counted. It now breaks a first attempt, and asserts the same |
| A drill tells the generator whom it killed (fdb6972); a node is shunned before its requests fail (412a030) | As strict: only deaths that the drill caused are excused, and every request under way still fails |
| `Pause` waits for every thread (fdb6972) | As strict: the fault is certain to have begun |
| Porcupine is given the evident order (63a9c34) | As strict: it only rules orders out, every time and reply is still checked, and giving up still fails. **Stricter** on leases, which no merged record had tested |
| The simulator's excuse (0c73e15) | Stricter: the old condition, and too few live members as well |
| Whole chains answer within a lease on a connection of their own (304023c) | An addition, and each probe does have its connection to itself. It runs only with `--aims`, so not in `TestMoment`. It could not fail with a lease of 1.5 s or more; the limit is now at most 1 s (fdb6972) |
| The `mute` fake node answers the greeting (5f5c577) | As strict: its one earlier test still demands INDOUBT and a closed link. A node that never answers now gets no write, which `paused` tests |
| The C2 mutant follows a rewritten line (cb92054) | The same mutation, and still caught |
| `TestLiesAreCaught` loses a purchase that went through | The test was wrong: about 1 run in 100 "lost" a declined purchase, which is no lie. As strict, by another reader |
| With `min-replicas` 2, "most chains with a dead tail serve reads" (7bec298) | The test was wrong: it failed with 7 of 16, and each of the nine had a write in doubt from within 120 ms of the death, as the protocol allows. The replacement asks that of each chain but one. The reader found it **weaker** against a head that notices late, so a limit of 400 ms on that was added. A second reader found that the probes test that limit only by luck, and [added writes that do](drills.md). Neither version reads a clean key of a dirty chain |

After the last change to the store (7bec298, the order of repairs), the audit was run once more with seed 13: 2.5 million commands, and every promise held.

Weaknesses of the drills that were found by reading, have not been seen, and are left:

- `pause` could fail a correct node that reads a waiting request only after it has rejoined. Keeping it from the managers for those two leases would settle that.
- In `moment`, the generator may take its routes from the isolated node, whose TRYAGAIN would then count against a chain that finished its change.
- The claim that a node without a lease answers no read assumes that no lease lasts under 100 ms, which holds for `--lease` of 800 ms or more.
- Errors on the generator's deliberate repeats, one write in 100, are not reported to a drill.

## Repeated after pages, readers and the throttle

By a fourth reader who wrote none of the system. The audit lost no check, and gained a cache of 256 MiB on two nodes and a
[seventh client](../test/audit/collector.go) on each. It reads hashes of 100 KB to 1 MB, whole and by field, while they are written. It also sends
pipelines of up to 300 slow reads, with writes to the same keys among them.

| Commit | Seed | Faults for | Episodes | Commands | Reads served | Writes acknowledged | INDOUBT or no reply |
|---|---|---|---|---|---|---|---|
| 44dfd03 | 14 | 4 min | 30 | 4,225,758 | 2,555,049 | 353,522 | 4,415 |
| 44dfd03, with counters and a log of 32 MiB | 15 | 3 min | 24 | 2,983,499 | 1,796,184 | 222,911 | 3,101 |
| f45f4a2 | 16 | 5 min | 39 | 5,556,515 | 3,276,048 | 455,812 | 5,221 |
| f45f4a2 | 17 | 4 min | 29 | 4,640,667 | 2,838,431 | 414,582 | 6,067 |
| fc06468, after the last change | 18 | 4 min | 31 | 4,739,325 | 2,830,354 | 432,455 | 3,868 |

All passed at the first try and caught all nine forgeries. `moment --min-replicas 2` passed too, with seed 13001 on f45f4a2. The counters showed that
the new code ran: 103,000 reads answered by readers and 10,000 that they gave back for want of a valid ticket; 594 keys loaded as pages, 18,000 reads
and 47,000 edits of those; 2,500 retirements that reused an earlier look at Pebble.

| Promise | Verdict |
|---|---|
| 1. No acknowledged write is lost | Held |
| 2. Each key is linearizable, and a command's keys are read or written at one instant | Held, for huge hashes too |
| 3. Views are fenced | A node without its lease served nothing. No effect of an old view or head was seen |
| 4. Frozen without a majority; whole chains serve; writes within 10 s after | Held, in 14 outages and on 154 short chains |
| 5. A request ID is applied at most once; IDREUSED and IDEXPIRED | Held |
| TRYAGAIN, MOVED and REFUSED mean no effect; a pipeline's order on one slot | Held, for slow reads too |
| Any node serves any command; learners, old and damaged disks, backups | Held, within the limits of the first check |

Four broken builds were each caught in one run of 45 s:

| Broken on purpose | What the audit said |
|---|---|
| Pages are cached although a write came during their loading | Two stale reads |
| A write does not wait for the read that a reader has | One write out of order. The first check missed its like |
| A read's lease check ignores the clock | 66 findings, stale reads among them |
| A large entry leaves a key's pages as they were | A huge hash's replies never ended, presumably since its stored count was wrong |

Reading the changes found no wrong answer, but three faults in the throttle, all mended in 44dfd03:

- **It held every copy to 48 MiB/s.** Receiving 400 MiB took 8.2 s, and now takes 0.6 s.
- **Close waited for paced deletions:** 11 s after 800 MiB were dropped, and now 0.2 s. Pebble's comment says that it does not wait.
- Reasoned: it was slowest while Pebble stalled, since no rows arrive then.

Of 25 mutants, 14 passed their package's tests. Two could have lost data or served stale reads, and now fail (f01b4ed), and a leaked turn has a test too (f45f4a2).
`TestWarmCachesSmallKeysUntilTheCacheIsFull` failed 3 runs in 300, since its crowd could fill a key's bucket. This reader replaced it and the store's author checked that: 0 in 400.

**Still not checked:** all that the first check left out; a real suspend; `HSCAN` over pages; a power cut after a reused look at Pebble, but for the store's own tests;
the heap's squeeze and the compactions' extra thread, which were only read. No unit test fails if the throttle never sleeps, if one key's pages
have no cap, if pages are read from Pebble before their key is settled, or if readers ignore a connection's limit on replies or outlive `Shutdown`.

## Repeated after W5 came to cover replies

**Every check above missed a breach of promise 4**, which [a drill then found](protocol-changes.md): the audit began to hold short chains to refusing only two leases into an outage.
A fifth reader added [an episode](../test/audit/outpace.go) that writes at an outage's first instant, to a head that has heard of neither a death nor the next view. A short chain's TXNs now count too.
That write was acknowledged in 9 episodes of 9 on `267d1bf`, and got INDOUBT in 9 of 9 on `fb5e933`. No drill was changed. The new episode changes every seed's order of faults.

That reader also found that `full-disk` failed about once in 45 rounds, since a node's log could go on after its reason for stopping. The node was mended.
A sixth, who wrote none of it either, ran the audit after the last change of behaviour:

| Commit | Seed | Faults for | Episodes | Commands | Reads served | Writes acknowledged | INDOUBT or no reply |
|---|---|---|---|---|---|---|---|
| 837a947 | 20 | 4 min | 31 | 3,587,229 | 2,187,608 | 246,637 | 4,514 |
| 837a947 | 21 | 3 min | 23 | 2,582,205 | 1,535,938 | 188,810 | 2,786 |

Both passed at the first try and caught all nine forgeries. Every verdict of the table above held again, promise 4 on 57 short chains.

**Still not checked:** what the earlier checks left out, and the wait for [a permit](overload.md#a-cold-cache-under-thousands-of-connections), which 49 clients probably never met.
The audit asks only one read and one write of each whole chain in an outage; `moment` asks it of every request. By reading, a drill could fail a correct build if a probe's
twin of a write were delayed past both its original's commit and a fault. A former head does not relay its question for the majority, so it says INDOUBT if it alone cannot reach the manager.

## The tests that changed with status and restore

A reader who wrote neither 80d10a1 nor 705c022 asked of each changed test whether the old one was wrong, and whether the new one is as strict.
No limit, timing, workload or seed changed. 705c022 only adds checks, so every row is of 80d10a1.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `TestBackupAndRestore`: a second restore must be refused | Yes. It demanded a report of success from a restore that did nothing, on data that differed from the backup | **Not quite, and now mended.** Any early refusal says "nothing was changed", so the test now asks for the reason too. The refusal also comes before any chain is sealed or filled, so no test showed any longer that those steps spare a finished chain's later writes. `TestRestoreOwnsUpToChainsThatItLeftAlone` now makes such a write and reads it back |
| `headOf` accepts `restoring` | Yes. It relied on status calling a sealed chain writable, which was false | Yes. It only finds the head, and still needs an open view with every member. `expectSealed` gained a check of what status says |
| `plan/testdata/failover`: "no node is spare" | Yes. It expected "a replacement is catching up" of a node that the story had killed | Yes. The match is exact, and the views and their times are the same |
| `plan/testdata/recovery`: "its members' disks are all empty, or declared lost" | Not in this story, where every node is wiped. But "no node holds its data" is false when a former member has a copy | Yes. The match is exact, and the chain is still down |
| `TestSecurity` runs `status --json` | No. With the old line put back, that subtest passed 3 runs of 3. But plain `status` now also fails on any passing trouble, which is not this test's subject | Yes. `--json` exits with 0 exactly when plain `status` used to. The refusals are unchanged |

## The rebuilt store, read by someone who did not write it

The reader found no lost write and no wrong answer, but four costs without a bound, which are now mended and in [the list of bugs](first-bugs.md).
The longest wait for a chain's lock, measured once each on a busy machine:

| While the store | Before | After |
|---|---|---|
| applies 8 MiB of members to one key | 1,272 ms | 34 ms |
| applies an entry of 200,000 keys | 519 ms | 5 ms |
| opens a reading of 200,000 keys | 251 ms | none: it reads the tables, after a write-back |
| writes back 200,000 keys | 8 ms | 11 ms (unchanged code) |

`TestConcurrentUse` checks reads, listings and snapshots against `kv.Memory` while chains are written, written back, warmed and replaced, and the power is cut.
It passed 400 histories, and `TestAgainstModel` passed 2,000. The default is now 30 of the latter where it was 100, to keep `make test` short; `make test-long` runs 100.

47 faults were planted, one at a time. The first version of these tests missed 15, and each miss that could do harm now has a short test of its own. Three remain, and by reasoning are harmless:

- No new epoch when changes are frozen. A fill also checks that its key is not frozen, and the commit starts an epoch.
- `complete` left set during an install. Only a reading that overlaps the install can tell, and its caller discards it (R1).
- The log retires segments that the tables lack. It then logs their entries again, and flushes before it deletes a file.

The last two have since got tests, in `warm_test.go`. The first changes nothing that a test could see: a key is frozen from then until the commit that starts the next epoch.

Two faults in `firstTimed` are caught only by `TestConcurrentUse`, which does not replay exactly.
**Still unbounded (reasoned):** a replay reads all of a chain's unflushed log into memory, and an `Apply` that a digest waits for does a write-back under its replica's lock.

### Changed tests

The same reader wrote none of these changes, and asked whether the old test was wrong or tied to code that is gone, and whether the new one is as strict.

| Change | Why the old test went | Is the new one as strict? |
|---|---|---|
| 6c76711: readings name their keys | `kv.Isolation` is gone | Yes, for what is now promised. The whole chain at one instant is no longer offered, and no command used more than its own keys |
| ee53e81: `cache_test.go` and `pages_test.go` deleted | They were tied to the old cache | **No, now mended.** Nothing checked that changes stay bounded, that a fill loses to an Apply, what Warm loads, or the cache of large keys. `cached_test.go` and `cost_test.go` do |
| ee53e81: `resident_test.go` deleted | `squeezed` is gone | **No, now mended.** It also tested `ResidentBytes`, which remains |
| ee53e81: the model writes 1,000 fields, not 257 | The constant is gone | **Not quite, now mended.** Such a key is now one record, so a range deletion is seldom reached. `TestALargeKeyVanishesWithItsLastField` always reaches it |
| ee53e81: a snapshot outlasts the replacing of its chain | It used to fail by design | Stricter: the bytes must be those of the state that it began with |
| ee53e81: the tests of the log, permits, digests and repair | Names moved | Yes, with the same limits. The moved test of generations fails if that check is dropped. `layout_test.go` was only a benchmark |
| 2682119: a resumed restore | It only adds checks | Yes. It fails if a finished chain is sealed and filled again, and `TestBackupAndRestore` fails on another reason for refusing |
| 56200fe: `TestAFullQueueHoldsTheClientBack` | The counter is gone | Yes, by reading. The same bound holds from 192 MiB, where it held from 256 |
| 56200fe: `TestLargeRepliesDoNotPileUp` | The same | **Not quite,** by reading. The bounds are the same, but the node now starts 4 MiB below its limit, so nothing here shows that these replies still flow on a node that is already at it |
| 56200fe: `TestOutputBufferTakesWhatTheSocketCannot` | The total moved to the budget | Yes, by reading |
| 56200fe: `TestOutputBufferHoldsBackAndThenDropsAClientThatReadsNothing` | `Write` no longer waits; its caller must call `Wait` | Yes for the spool, by reading: a total of 12 is short at 9, where the old limit was 10. But the test now calls `Wait` itself, so it no longer shows that a writer is held back. That needs a test of the server |
| 71ea8e8, 5762b04: `MULTI` in `TestConnectionCommands` | The refusal moved to `EXEC` on purpose, as docs/use/commands.md says | Yes, by reading. Each reply is matched as closely, and the queued `SET` must still have no effect |

## Repeated after the store, the request path and the leases were rebuilt

By a reader who wrote none of them. **The audit, unchanged, failed at its first run** (714b1f4, seed 30): within one pipeline, a read showed a TXN,
and the next read, of another key of that slot, did not. The store applied an entry one key at a time, and a read of one key did not wait for the rest.
Reads that arrive after a reply are safe, since the key is dirty until the whole entry is applied. But a pipeline's reads are admitted together and run later.

The audit gained these. `-only` runs just the episodes whose names contain a text, and a wrong read is now shown with the ones before it in its pipeline.

| New | Shown to fail by |
|---|---|
| Pipelines that read, in turn, two keys that each TXN sets together | 714b1f4 itself, in a run of 15 s |
| Two nodes fall silent in turn during an outage; no replica's reads may stop for over 2 s | L5 doing without only one member: they stopped for 2.6 s |
| A lone survivor takes over, while three members still reach the witnesses and a manager, and are read | V7 waiting for no bar: 98 findings, stale reads among them |
| Saves are overwritten until a node removes a blob file, and that node is killed at once | [A later reader](#faults-planted-for-the-new-checks) |
| Hashes that cross 32 KiB, values that cross 1 KiB, and writes of 2,000 to 6,000 fields amid reads | [A later reader](#faults-planted-for-the-new-checks) |
| Some node must have evicted small keys | [A later reader](#faults-planted-for-the-new-checks) |

With every read made to wait for the entry that is being applied, seed 1 passed with all 15 kinds of episode: 3,319,832 commands, of which 204,012 were acknowledged writes.

`TestSeeds` had been given a second sample after a miss (93a593a), which is a rerun on other seeds. It is back as it was, and passes.

## Repeated after the mend of reads that straddled an entry

By another reader who wrote none of the system. No wrong answer and no lost write was found. Every run passed at its first try, met all 15 kinds of episode
in its two minutes of faults, and caught all nine forgeries. Each had 8 or 12 cores of a machine that others were overloading.

| Commit | Seed | Commands | Reads served | Writes acknowledged | INDOUBT or no reply |
|---|---|---|---|---|---|
| 32ac014 | 30, which had shown the bug | 3,066,328 | 1,902,591 | 201,552 | 2,008 |
| 32ac014 | 1 | 3,366,222 | 2,199,515 | 216,645 | 2,588 |
| 32ac014 | 31 | 2,662,726 | 1,722,735 | 171,015 | 1,933 |
| 32ac014 | 32 | 3,051,891 | 2,003,349 | 195,294 | 1,881 |
| 32ac014 | 33 | 2,859,908 | 1,798,933 | 177,235 | 2,400 |
| 33f7c95, with the new check for damage | 1 | 2,935,184 | 1,889,393 | 192,901 | 2,455 |
| the same | 30 | 3,347,119 | 2,125,048 | 215,620 | 2,640 |
| f0afd1c | 1 | 3,182,124 | 2,048,321 | 194,615 | 2,353 |

| Promise | Source | Verdict |
|---|---|---|
| 1. No acknowledged write is lost while one replica of the view keeps its disk | the requirements, promises.md | Held, with four nodes wiped at once and with old disks |
| 2. Each key is linearizable from any replica, and a command's keys are read or written at one instant | the same | Held, also while a lone survivor took over from members that were being read |
| 3. A replica without a lease refuses reads; none acts on an old view or takes an old head's write | the same | A node without its lease served nothing. No effect of an old view or head was seen |
| 4. Without a majority views are frozen, short chains acknowledge nothing, whole chains serve, and writes resume within 10 s | the same | Held. "Whole chains serve" asks only one read and one write of each |
| 4. With one or two members silent in an outage, reads of clean keys stop for at most 2 s | promises.md | Held: at most 207 ms, in outages of about 9 s |
| 5. A request ID is applied at most once, and a repeat gets the first reply; IDREUSED; IDEXPIRED | the requirements, commands.md | Held |
| A replacement misses no write | the requirements | Held, on small chains. Not tried at 5 GB, nor whether the chain stalls |
| Reads of a hot key hold up | the requirements | Its answers were right. Throughput was not checked |
| TRYAGAIN, MOVED and REFUSED mean no effect; any node serves any command | commands.md | Held |
| A pipeline's commands on one slot take effect in order, and no read shows less than the one before it | commands.md, storage.md | Held |
| Answers do not depend on a key's form: record, rows, blob or evicted | storage.md | Held |
| A blob file goes only once no crash can bring back a reference to it | storage.md | Held for a kill. No power was cut |
| Damage is found, never served, and mended by the node itself | promises.md, storage.md | Held |
| Managers on old or empty disks lose no write | promises.md | Held: for one manager in the audit, and for all three by hand |
| A backup has all that was acknowledged before it, and the IDs | backup.md | Held |
| Unread replies are bounded, and a stalled chain delays no other connection | commands.md, promises.md | Held, by hand |

**Not checked:** an answer within 1.5 s; scans; RESP3; the limits on sizes; load shedding; logins; forgetting IDs; nine or more witnesses; quarantine (M6), which no episode aims at;
`min-replicas` 2; clock rates; a power cut; the cache's shares of memory.

### Siblings of the bug

None was found, by reading. The mend's test fails when `midEntry` is never set.

- Reads in the event loop, at the disk readers and large reads all come through `Chain.read`, and a local read runs only when it is first in its lane.
- A read of several keys waits for the whole entry. One of over 1,024 keys follows a write-back, which also does.
- Forwarded reads of a lane share one link, and so one lane at the other end. A read on another route starts only after them, and asks the tail afresh.
- A read that followed a write is answered after its commit. The next local read is held until then, and is admitted afresh.

The mend has a cost (reasoned). While a long entry is applied, a read of any key that has changed since the last write-back waits for it, in one of the 32 disk readers that all chains share.

### Faults planted for the new checks

Each had one run with 10 to 15 s of faults. A build with no fault passed the run that the last three failed.

| Broken on purpose | What the audit said |
|---|---|
| A sweep removes files without a flush | Two nodes had found damage that the audit had not done. **This check is new, and nothing else objected:** such a node copies its chains again, and clients see nothing |
| A sweep moves no values | Every node kept losing its data, and the run hung until it was stopped after 100 s. The audit's own limit on a hang is two minutes |
| A key that outgrows 32 KiB keeps its old record in the cache | A hash's reply had a negative length |
| A long write does not see uncommitted entries | 1,365 findings |
| An evicted key counts as absent | A set's reply had a negative length |

A negative length made the audit panic at first, and is now a finding. The older clients met the last three faults too, so these runs do not show that the new clients alone would have.
The guard that some node must have evicted keys was not made to fail.

A node that restarts itself after damage outlived a failed audit: six did, in one run. The audit now kills its clusters when it fails or gets a signal, and none was left.

### Earlier failures, tried again by hand

With the binary that ships (32ac014), on four cores, at the sizes at which each had failed on b028ebb.

| Trial | Before | Now |
|---|---|---|
| All three managers return on old disks, after every member of a chain was replaced | The old value, and "All is well" | No answer in 20 s, and status exits with 1 and says why. After a rebuild, all seven nodes give the new value |
| One DEL of 16,500 sets of 255 members of 1 KiB, on one replica | A panic, at every start | It takes 0.7 s, and other chains wait at most 19 ms. After each of two kills the node is back in about 2 s, without the keys |
| SADD of 300,000 members to a million; 400 chains of 5 | 1,368 view changes, and errors elsewhere | None of either, and other chains wait at most 86 ms |
| 40 connections each leave four MGETs of 100 MiB unread | 12 GB | A peak of 531 MB, and no error for another client |
| Oversized headers on the admin port (now 900 of 1 MB) | 1.8 GB | Status 431, and no higher peak |
| A healthy chain's write, forwarded to the head of a stalled chain | 0.93 s | At most 14 ms in three trials, while the stalled writes took 0.9 s |

Two things were seen and left. That SADD got `INDOUBT` four times in four, and took effect within 3 s. The busy machine is not the cause, since it costs the head about 3 s of CPU; [the design](long-writes.md) allows it.
And when every manager has an old disk, each says "start the others", although all run. Only the runbook says to rebuild.

### Tests

- `TestSeeds` is the same, to the letter, as before it was given a second sample, and passes.
- `TestANodeWithNoRoomRefusesLargeReadsAndServesSmallOnes` covers what `TestLargeRepliesDoNotPileUp` had lost: a node that is already short of memory, or at its limit. It fails if the budget always has room.
- `TestAClientThatDoesNotReadIsHeldBack` fails without the call of `OutputBuffer.Wait`: 96 MiB pile up, where 64 are allowed. So that call is not dead code.

## Repeated after the last fixes

By a further reader who wrote none of the system, on d101fdc. Every promise in the table above held, at each run's first try, and all nine forgeries were caught.
Seed 40 ended before its episode with a backup. The others met all 15 kinds.

| Seed | Commands | Reads served | Writes acknowledged | INDOUBT or no reply |
|---|---|---|---|---|
| 40 | 2,751,913 | 1,742,658 | 156,854 | 1,622 |
| 41 | 3,087,831 | 1,923,729 | 181,903 | 2,384 |
| 42 | 3,191,148 | 2,054,257 | 200,244 | 2,167 |
| 43, with `maxOpsInside` lowered to 1,024 | 3,008,506 | 1,928,373 | 189,484 | 2,099 |
| 44, on 5e88e87 and without cgo | 3,084,347 | 1,950,124 | 195,777 | 2,310 |

**Huge entries (f0afd1c).** Reading found no stale read, no write that overlooks such an entry, and no way for a head to wait for ever.
But neither the simulator nor the audit makes an entry of over 8,192 changes, so the limit was lowered by hand, as for seed 43.
At 1, 2 and 4, the simulator passed seeds 0 to 2,999, and writes resumed within 2.3 s. At 2, it failed at seed 0 if the head did not wait, or if the gate marked nothing.
Two lines are right by reading, but neither the chain's tests nor 1,500 such seeds miss them: `changeHead` resets `lastHuge`, and the horizon is not raised behind a huge entry.

| Changed test | Is the new one as strict? |
|---|---|
| 6f40a4c: when an arbiter is let off a bar | Yes. A bar that the planner drops is no longer excused, and that mutant falls at seed 40. One case is newly excused, and rightly (reasoned): after a rebuild, a new bar no longer revives a forgotten one at an arbiter that has yet to hear of it |
| 070eb6e: the throttle's pace in a flood | **Not quite.** The old bounds had to go with the old headroom, and the new ones are narrower. But the lower one is now worked out from `headroom` itself, so a headroom of 30 passes, where the old test allowed at most about 2. `time.Second/3` would mend it |
| 2077547: a deep first level | It only adds a check, which fails if the rate grows merely in step with the depth. It still passes if the limit is lifted outright, which is what 070eb6e set out to end |

Both gaps in the throttle's test were then closed: the bound is the one proposed above, and a deep first level may speed the pace up five times at most.

One more reader repeated the audit on cfbee3a, the last change to the system. Seeds 1 and 50 held every promise, over 6.0 million commands.
That reader found the throttle's test at least as strict as it first was, and saw it catch seven planted faults.

## Standstills and fair shares

By a reader who wrote none of either. No stale, torn, reordered or repeated answer was found, by reading or by running. Each run is a first try, on 7 real nodes of a very busy machine.

| Promise | What was done | Verdict |
|---|---|---|
| Reads are current while a tail stands still (R6) | The audit's new episode, `-only "hot key"`: 1.3 million commands. It waits for `picket_tail_standstills_total` to rise, and reports a stale read if the tail commits in a standstill | Held |
| The same, with `MULTI`, `PICKET NOWAIT`, forwarding and writes among the reads | A throw-away client of one counter: 12 million reads, 23,000 writes, 3,815 standstills, and 13 kills and pauses of tails, heads and middles | Held |
| One connection's order, at most once, and a streamed reply of one instant | The same, with writes whose replies outgrow their room, and streams of a hash and of strings that are being rewritten: 51,000 replies through 10 kills and pauses | Held |
| No refusal for load | 17,000 such requests with no fault | Held: no error |
| Memory within the cache and 1 GB | Twelve scans over values of 256 KiB; 24 TXNs of 120 SETNX; 300 clients that ask for 2 GB each and read nothing | Held: 554 MiB at most, with a cache of 128 |
| Forwarded reads avoid silent members | One or two members paused, with no manager's majority | Held: no error, 0.6 s at worst, and under 20 ms after the first 2 s |
| An answer within 1.5 s | The same faults, beside forwarded writes | Held at 1.4 s. **Missed** at 2.6 s when the head fell silent 1.2 s after the tail. `commands.md` now says so |
| A greedy client holds up nobody | 30 clients that read 200 MiB each, steadily, at 0.2 or 0.5 MB a second | **Missed.** A GET of 100 KB had no reply in 10 s, and would wait until one of them ends. Small replies were prompt. [Since mended](fair-shares.md#a-turn-must-end) for replies of up to one value's size |
| The Go client gets no error under load | 25,000 saves at once | **Missed, and mended** ([first-bugs.md](first-bugs.md)). 5,000 saves were sent 6,635 times before the mend, and 5,000 times after it |

The episode's first draft watched only one node for standstills, and read too little. It once waited in vain for two minutes, and was stopped. It now watches all, with pipelines four times as long.

### Replaced tests

Each was compared with `622ca45`, and faults were planted where it seemed weaker. All that survived are caught now.

| Test | Is the new one as strict? |
|---|---|
| `drill overload`, `drill greedy` | Yes, by reading: every old claim is kept, and any error now fails it |
| The overload tests of `server` and `resp` | **No.** They passed with no limit on a connection's queue, none on its unread small replies, and no cut-off after 30 s. Four tests restore those. Two more catch a stream that skips the lease, or ends as if whole after damage |
| The fake replica that gives up by itself | **No.** The 1.5 s of a dirty read rested on the fake alone. `TestADirtyReadThatGetsNoAnswerIsGivenUpInTime` holds the real one to it |
| The order of large replies | Taking a reset for a close is right. But it let any batch with the word "large" lose its connection. Now a streamed read must be outstanding |
| `hotkey_test.go`, `testdata/reads` | Yes: an answer that is older than the read is still caught. The new bound of 64 questions had no test, and has one |
| `testdata/writes`, `testdata/horizon`, `chain/overload_test.go` | Yes, by reading. Only the refusals that W7 abolished are gone. The horizon's new wait lets the members compare clocks (E1), and it must still not move |

## Transfers, WATCH, expiry, the feed and erasing

By a reader who wrote none of them. **Two bugs were found, both in erasing, and both are mended** ([first-bugs.md](first-bugs.md)).
`picket purge` reported success and left erased data in the log of a node that had lately started. And `OUTCOME` showed an erased TXN's refusal.

The audit has a second part, on a cluster of its own, which added 26 s to a run. To run it alone:

    go run ./test/audit -duration 0 -rounds 3

84 clients and a reader for each chain's feed go on through six episodes: a head paused until it is deposed, a node cut off, the moment, overlapping faults,
everything killed, and four nodes wiped. `request-retention` is 5 s, so that transfers outlive it. No client waits for a transfer that is in doubt.

| Code | Seed | Rounds | Commands | Feed entries | Transfers done after their ID was forgotten | Refunds and swaps paid beside a spoiled key | Result |
|---|---|---|---|---|---|---|---|
| Before the mends | 1 | 1 | 502,453 | 155,907 | not counted | 347 | Passed |
| The same | 2 | 1 | 425,953 | 102,305 | 50 | 244 | Passed |
| Before the mend of the log | 1 | 1 | | | | | **Failed:** erased secrets in three nodes' logs |
| With both mends | 1 | 1 | 314,656 | 77,075 | 17 | 149 | Passed |
| 4878b6f | 7 | 3 | 1,267,160 | 349,919 | 65 | 893 | Passed |

That bug showed only if a node had not filled a segment since its start. So the audit now restarts every node before the purge, and then found it in a run of one episode.

| Promise | Source | Verdict |
|---|---|---|
| A transfer takes effect on both sides once or on neither, and the store finishes it. Every coin, item and skin is where the done transfers put it | promises.md | Held |
| An outcome is final, the same from every node, and true. A refund is paid even if its key has got a deadline | transfers.md | Held. Other ways to spoil a key were not tried |
| "Sold out" is true when it is said | transfers.md | Held. By reading, it needs all of a drop's claims to choose their home alike, as the page now says |
| A watched EXEC loses no update, direct or forwarded, even after a failover. It is all or nothing, and nil means nothing | multi.md | Held |
| Expiry, erasure and a transfer trip a WATCH | multi.md | Held, by hand. So does a deadline that had been dropped, as the page now says |
| An EXEC over 8 MiB applies nothing, and a watched one's reply of 7 MiB is whole | multi.md | Held, by hand, on each node |
| Open transactions take bounded memory | commands.md | Held, by hand: 500 of 3.6 MB left the peak at 362 MB. But a write of 1 MiB waited about 50 s behind them, on an overloaded machine. Small ones took 10 ms. [Since mended](fair-shares.md#a-turn-must-end) for writes outside a transaction |
| Stream IDs rise across failovers | commands.md | Held |
| What was shown as gone never returns, also after a refused TXN. A repeat moves no deadline, and COPY and RENAME keep it | expiry.md | Held |
| A deadline comes at most two leases early, and no write finds a key two leases late | expiry.md | Held, but all clocks were right |
| A restore keeps deadlines and erased IDs, has no erased data, and refuses an old cursor | expiry.md, erasing.md, feed.md | Held, by hand, in backup format 2 |
| The feed has no gap or repeat on any node, is never undone, is current, has each request once, and rebuilds the data | feed.md | Held |
| An erased player is in no reply or export, and their IDs stay spent | erasing.md | **Failed for `OUTCOME`;** held otherwise |
| After a purge they are in no log, table or blob file | erasing.md | **Failed,** and holds since the mend |
| They leave the feed and its files in the stated time, and a reader gets `FELLOFF` | erasing.md, feed.md | Held, by hand, at a retention of 6 s |
| An import copies values and deadlines exactly, takes a key whole or not at all, and names the rest | import.md | Held, by hand, from one Redis with no faults |

**Not checked:** any speed or latency; wrong clocks; a full disk; stock clients; RESP3; resuming an import; "never in both places" at any instant but the last.

**The checks can fail.** Each run ends with 16 forgeries of its own record. One build also had these faults planted together:

| Broken on purpose | What the audit said |
|---|---|
| A delivery ignores its inbox | delivered 2 times; twice in the feed. So the episodes do cause late duplicates |
| A head vouches for a key that it does not follow | a lost update |
| COPY drops a field's deadline | never ran out; a wrong deadline |
| An erasure keeps the replies of IDs that are kept for good | still on a disk after a purge. The log's bug could have caused that too |
| The feed leaves out `DEL` and `SREM` | Not shown: that check's first eight complaints were of the duplicates |

| Changed test | As strict as at 622ca45? |
|---|---|
| The shop's two subtests of a crash between two TXNs | That crash is gone with the code. But they also showed that a receipt stays its owner's, for its first amount, and that a refused order stays refused. **Nothing did any more; two subtests do again** |
| The shop's rush through a failover | Stricter: every unit must sell, nothing settles it by hand, and each ledger must add up |
| `TestLimits` | **Not quite, now mended.** `EXISTS` no longer reads values, but the case that replaced it is a write, which left a plain read's limit out. An `MGET` covers that |

## Faults that strike every replica, and managers that wait

By a reader who wrote none of it, with real processes on an overloaded machine, so the times mean little. A client of the reader's own made purchases and transfers
throughout, and read through EXEC from any node. It knew what every answer must be, and checked each, and at the end every replica. Kills stood in for power cuts.

**One bug was found, and mended.** A node that had been declared lost came back with writes that its chain lacked, and bad bits in its log. In three chains of eight it cut its log back,
since the other history's ended higher (D4), and then joined. Had it been the only such copy, there would have been no alarm. It now waits for the entries, and the same trial keeps every write.

| Promise | Trial | Verdict |
|---|---|---|
| Stale copies start no chain; a rebuild needs consent (M5) | Two nodes left behind, then all killed | Held. `node lost` served nothing, and the rebuild named all eight chains |
| A copy that is ahead is kept, and halts its chain (C5) | The three return; all restart; the operator goes back to them | Held after the mend. So it did for copies 4 s ahead within one view. A lone *damaged* copy is kept and named, but halts nothing, as promises.md now says |
| No false alarm (C5) | 150 s of failovers, lone survivors, stops of everything, empty disks and `node lost` | Held, over 25,930 purchases |
| Writes resume within 10 s (M3, M7) | Both followers restart with three nodes dead; new addresses; a zone lost after a replacement; the leader cut from the nodes | Held, in 0.7 to 3.6 s. One failover of three nodes took 8 s, while every call to a witness timed out for load |
| Old disks lose no view (M3) | Three times: witnesses change with a manager down, which returns beside one on an old disk | Held. Nobody led until the third was back |
| Damage costs only what is damaged (D1 to D3, D5) | Two runs of five rounds of bits in the tables, blobs and logs of all five; kills amid mending; no manager majority | Held. No wrong HGETALL, HLEN, TTL, HSETNX, SCAN or EXEC, no key left unreadable, and no data set aside |
| No entry is forgotten (D4) | Six times: a chain of three stops, and has one old disk and two damaged logs | Held |
| A full disk refuses only new data (W8) | Five disks of 192 MiB, through two failovers and a restart of all | Held. No purchase got in, no node stopped, and deletes brought the writes back |
| One client cannot stop a node | 4,200 idle connections; an urgent byte; 12 SCANs and 24 TXNs over large values; pipelined SETs beside a flood | Held. Peak memory did not move, and the SETs kept their order |
| Space comes back | 500 MiB overwritten during a backup; a drain | Held: 190 MiB of blobs for 126 MiB of data, and none deleted but open. The drained node kept its two spare segments |

`TestBackupAndRestore` had failed once, unexplained. It passed 12 times of 12, which explains nothing. Not tried: ioredis itself, and a disk that another program fills to the last byte.

| Changed test | Is the new one as strict? |
|---|---|
| The managers' tests of witnesses, quorums, old disks and rebuilds; `TestSecurity`'s knock | Yes, by reading, under the new M3. Old managers that start before any node now lead until a node stops them, as promises.md says. No write may be lost, as before |
| The simulator's `checkFloor` | **No.** It excused any low floor that no other manager could have raised, even if a witness had answered with the note. Now every manager must have answered, and no witness with the note. 28,339 stories pass, 1,647 of them with an excuse |
| `checkClaim`, and the M3 mutants | Yes. The ten mutants of quorums and floors are caught. The two that went tested rules that are gone |
| `TestFlippedBits`, `TestDamagedLogIsNotATornTail`, the missing blob files, `drill flipped-bits` | Yes, by reading. The damage must still be noticed, and most now demand that it is mended |
| `TestSpoiledFiles` | **Not quite.** It had stopped comparing the log's entries, and does so again |
| `drill rot` | **No.** With one round, nothing that was mended was spoiled again. It has two once more, and passes |
| The sweep's test, `TestConcurrentUse`, the throttle's successors | Yes, by reading. The bounds on the pace are the same |
| The small disk's ballast | Yes. The first refusal must come without it, and deletes must free more than it takes |
| `TestFailedStartsDoNotEatTheRoomThatIsLeft`, and the learners' test | Each still fails without its mend: at the first restart, and with 114 MiB waiting |
| The simulator's feed check | Yes. It runs once more than before, and excuses only a chain that waits for an operator. Both F1 mutants are caught |

## Backups, upgrades, and nodes that are waited for

Each attack ran on real processes, with clients whose every answer was known in advance. They were written for this check alone, and are not kept.

| Promise | Attack | Verdict |
|---|---|---|
| A cut is one instant (B1, B2) | Four heads cut off in turn, while the archiver could reach them. 284 cuts against the times of 33,375 writes | Held |
| An archive outlives `kill -9`, and two commands cannot both add to it | Two archivers in that run, killed at random | **Failed:** the archive was damaged. It held after the mend, through 45 clashes and 9 kills |
| `restore --tag` lists what crosses the cut (B3) | Transfers both ways, and a head killed. The list must explain every coin | **Failed** for a transfer that was pending at the cut; holds since the mend |
| An erased player stays erased | 30 races of an erasure and a restore | Held |
| `restore --chain` finishes pending transfers once (B4) | Transfers both ways throughout, each repeated afterwards | Held within `request-retention`. **Beyond it they stay pending. Not mended;** backup.md now says so |
| An old disk that returns halts that chain | One from before the backup | Held, with no stale read |
| A node that returns copies only what it missed (C6) | A head killed with 50 writes that it could not commit; a build with a log of 16 MiB, so that the feed supplied the rest | Held: no snapshot, none of those writes, equal replicas |
| A place is kept, but not by a chain of three | A change of leader, and then a second death | Held |
| The lease may be lowered (L7) | From 6 s to 0.5 s with a member cut off, and two nodes restarted | Held: its last read was at 5.43 s, and the next write's reply at 5.65 s |
| A forgotten node returns as a new one (M8) | It ran on behind a partition | Held |
| A rebuild keeps the newest settings | One node had missed the last change | Held, the longest lease included |
| No old release runs beside a new format (U2, U3) | A rollback at four moments of `picket upgrade` | Held: refused each time, and no request lost |
| Idle connections, urgent bytes, order under a flood | 4,200 connections with 4,096 files; 20 urgent bytes; ioredis on 5,060 keys beside 16 connections of GETs | Held |

**Not checked:** S3, encryption, any speed, packet loss, a cold start.

| Changed test | As strict as before? |
|---|---|
| `drill moment`: a chain with a dead tail serves reads unless a write was under way | **The claim was wrong.** It looked back an eighth of a lease, but in the run that failed writes were taking 1.0 to 1.6 s. All 16 chains that refused had a write in doubt. It now excuses a write that was still unanswered as the outage began, whenever it was sent |
| The order of large replies | Stricter: only a streamed reply that is still to come excuses a closed connection, and a lost read excuses no increment |
| `TestEveryCutIsOneInstant` | Stricter, but it had dropped a new transfer after the restore. That is back |
| `backup_test.go`, `erase_test.go` | Yes. The latter now shows that it can see into a backup |
| `TestRestoreOnePlayer` | Its earlier form was never committed. Its balances follow from the document |
| The mutants of L2, L5 and L6; `checkPromise`; `TestSecurity`; the refusals of formats | Yes: the same faults and refusals, in new words |

## Repeated after the mends to those

By a reader who wrote none of the system, on 67fdadf, on a machine that was overloaded up to fourfold.

    go run ./test/audit -seed 4177 -duration 4m -rounds 2

The first part met all 15 kinds of episode in 5,795,976 commands: 3,744,173 reads served, 329,727 writes acknowledged, and 4,330 in doubt or unanswered. All nine forgeries were caught.

**The second part failed, and the fault was the audit's.** It found nothing wrong in the record, but then missed a forged stale read of a counter. It called a read stale only if the very next value had been acknowledged,
so it was blind if that one EXEC had been left in doubt. (That is reasoned, since the record is not kept; a test of such a record shows the blindness.) Now any higher value counts, which is stricter.
That part then ran once more, with the same seed and rounds: 1,048,076 commands and 322,376 entries of the feed. It passed, and caught all 16 forgeries.

| Promise | Part | Verdict |
|---|---|---|
| 1. No acknowledged write is lost while one replica of the view keeps its disk | Both | Held, with four nodes wiped at once, old disks and damaged files |
| 2. Each key is linearizable, and a command, TXN or EXEC takes one instant | Both | Held |
| 3. Views are fenced, and a replica without its lease refuses reads | First | Held, as far as clients can see |
| 4. Without a majority views are frozen, whole chains serve, short ones refuse writes and resume within 10 s | First | Held: 59 claims about leases and outages, and 18 short chains |
| 4. Clean reads stop for at most 2 s meanwhile | First | Held: 144 ms at most |
| 5. A request ID is applied at most once, and a repeat gets the first reply or `IDERASED` | Both | Held |
| 6. A transfer takes effect on both sides once or on neither, and ends | Second | Held, also for 86 that outlived their IDs. "Never in both places" is checked only at the end |
| The feed is current, is never undone, and has no gap or repeat | Second | Held |
| WATCH loses no update; what has expired or been erased never returns | Second | Held |
| A replacement misses no write; a hot key's answers are right | First | Held, on small chains |

**Left to the drills and the simulator:** a hot key's throughput, a copy of 5 GB, 30 half-told chains, nine or more witnesses, and wrong clocks. No power was cut.

The last changes had been read only by their authors. No wrong answer, lost write or deadlock was found in them.

| Change | By reading, unless it says otherwise |
|---|---|
| One allowance of writes for all clients (3ba0f3b) | A client with no write under way can always send a light one, and an unneeded place at the window is given up. Its test fails without it. The queue still grows by one write for each connection |
| No seat while a witness may have died (67fdadf) | It delays a change by a third of a lease for each death. It had only seeds, which pass; it now has a test that fails without it |
| Memory for saves (daaf656) | No claim waits while it holds part of the same pool, and a read that is made whole confirms its lease afterwards |
| Pebble's log is removed before opening (b6330ab) | Safe at any crash: with the log off, neither a write nor an ingestion puts anything in it |
| Heads load first (32a7082) | A loader holds no lock while another chain cuts in, and that nests only once |
| No cutting back on another history's word (132fe44); the excuse for a low floor (2862b4e) | Each only narrows what was allowed |
| Rival archivers (77cc6a2); pending transfers in a restore (e8b554b, 8520df5) | A cut is synced before it is linked. The tests only gained checks |
| The TypeScript example exits (6a4245c) | An error that it does not expect still ends it with a failure |
| The tailless chain's excuse in `drill moment` (210d96e) | As strict, by a second reader too: it matches the promise's "keys that were being written when its tail fell silent" |

The change to the audit's check of stale counters (`22e8f35`) was then read by someone who had not written it. It is stricter: every read that the old check called stale, the new one does too.

## Dropped work, cold starts, leaving, new sizes and late restores

By a reader who wrote none of the system, on all that changed after 89e0f57. The machine had up to three times as much work as cores. The audit lost no check, and gained these:

- Clients send deep pipelines of writes, and then reset, close or half-close the connection. With no fault, what takes effect must be each pipeline's beginning.
  That caught three mutants, in one episode each: a hit that passes a miss, a half-close that counts as broken, and a later write that runs after an earlier one was dropped.
- Episodes in which nodes leave, machines lose their power seconds apart, and `replicas` and `min-replicas` change amid faults.
- `-from DIR` starts on an earlier release's binaries, and upgrades or rolls back three processes before each episode.

| Commit | Seed | Run | Episodes | Commands | Writes acknowledged | Entries of the feed |
|---|---|---|---|---|---|---|
| f455ac7 | 5101 | Both parts | 22 | 6,284,417 | 368,868 | 259,574 |
| f455ac7 | 5102 | Both, `-from` 89e0f57 | 15 | 6,692,374 | 410,649 | 212,435 |
| 859bf18 | 5103 to 5105 | Only sizes, power cuts, or giving up | 18 | 4,632,930 | 360,285 | |
| 859bf18 | 1 | Both | 14 | 2,846,661 | 190,331 | 231,021 |
| 231f74a | 5107 | Both | 20 | 5,597,899 | 391,055 | 175,233 |

Episodes, commands and writes are the first part's. All passed at the first try, and caught every forgery. **Promises 1 to 6 held**, within the limits of the last section.
The runs after f455ac7 kept their data in memory (tmpfs). Other promises were tried by programs that are not kept, on commits from 45fac29 to 231f74a:

| Promise | How | Verdict |
|---|---|---|
| A client that only stops sending is served to the end | 480 pipelines under TLS, ended in five ways | Held |
| A stop amid loading loses nothing | 126 starts under 1.3 million checked TXNs, 37 of them ended by a signal before the load had | Held, with a cache that fits and one that does not |
| A full disk refuses only new data | Three nodes on file systems of 4 GiB with saves, and of 3 GiB with small values; all killed four times while full | Held. The least room was 293 MiB |
| A node takes at most 1 GB over `--cache` | 1,480 hostile connections of eight kinds, also across a restart of all | Held, **narrowly**: 896 MiB over, while loading |
| An upgrade rolls both ways | From 89e0f57 and back, with large replies kept under request IDs, and purges; then `picket upgrade` | Held |
| A lost chain has every write up to the printed time, and each transfer runs once or is listed | One to four chains lost under 32 clients and an archive, 12 times | **Failed once**: three writes from the last 2 ms were missing. It held in the six runs after the mend |
| No read or cut has half of a large player | Eight restores under 255,000 reads, and 180 cuts, of which 54 were read | Held |

Three bugs are in [first-bugs.md](first-bugs.md): that one, and two that were found by reading. The checker mended them, so **those mends have had no second reader**.
One flaw was found by reading, and left: a TRANSFER that has fetched its keys, and must then start again behind a reply that outgrew its room, first waits a second for an outcome that cannot come.

**Not checked:** a real power cut, which a kill is not; stock clients while a node leaves; the Go client's giving up, but by reading; a change of sizes while the managers have no majority;
`--erase` under traffic; and anything at full size.

| Change to a test | Verdict |
|---|---|
| Impatient clients: 6,500 writes a second, from 1,000 | **Lighter, after a failure.** At 1,000 the store answers 82%, and 90% if forwarded, against the 90% asked. That bound was out of reach, since each orderly close costs at least one write. Nothing tests that rate now. If nothing is dropped the test fails, with 45% |
| The worst-served of them gets a quarter of a share, from a third | **Weaker, and the store was at fault.** It gave 30%, and clients then starved at full size. 231f74a mended that, and asks for half |
| A large transaction waits at most 10 s beside idle ones, from 5 | **Weaker.** It waits 6 s, and 89e0f57 passes that case too. Only the case of 200 KB fails there. [multi.md](../docs/use/multi.md) promises no more |
| Slow streams hold at most 113 MiB, from 64 | The test was wrong: 55 MiB are the fake's copies. They hold 99, and 147 if a stream keeps its buffer. It fails on 89e0f57 |
| `plan/testdata/slow` and `absence` | They follow rules that were changed on purpose, and that promises.md states. The old case of a busy node is kept, with its new minute |
| The simulator goes by each view's sizes, and excuses chains that were too small | As strict for the stories that it had |
| The second edit of the mutant of a new head's overlay | Together they break the rule as the one did. Leaving out the duties' update of the overlay is caught too, at seed 1 |
| `TestPowerCutAmidASplitWriteBack` | As strict: it fails without its guard, before and after |
| Tests that moved to `make test-long`; the client's and router's fakes | As strict, and CI still runs them |

### After the last mends

Another reader, who had written none of it, ran the audit on 136d868 with a new seed (3.6 million commands). Every promise held, and all 25 forgeries were caught.
That commit also changed the drills' generator, which no longer has the kernel's limit of 3 s on data that is not taken. The reader confirmed the diagnosis, and that a silent node is still given up after 2 s.
It found one gap, for clients that do not pipeline and are blocked in a write. Those now have a deadline too.

## One loop, pooled replies, warm mates and a cheaper store

By a reader who wrote none of the system, on all that changed after 29d0b81. The runs have the code of 73c9cff, or of 9610f8a for seeds 6103 to 6107. The audit lost no check, and gained `-tls`, `-host`, `-port` and `-feed-size`.

| Seeds | Run | Episodes | Commands | Writes acknowledged | Entries of the feed |
|---|---|---|---|---|---|
| 6101, 6107; 6102 under TLS; 6105 and 6106 with one kind of episode each | The first part, with a feed of 96 MiB | 55, of all 20 kinds | 6,802,440 | 379,725 | |
| 6108 | The first part, on 9fc4cac, where a link's input ends the loop's sleep | 12 | 1,653,259 | 94,220 | |
| 6103; 6104 under TLS | The second part | 21 | 1,371,585 | | 349,913 |

All passed, and caught every forgery. **Promises 1 to 6 held**, and so did those of the feed, WATCH, expiry and erasing.
Four earlier starts of 6101 and 6102 were stopped for want of disk, before any verdict. The runs that followed were shorter, and their clients paused longer: 20 or 30 ms, for 10.

A program that is not kept tried the risky changes on the binary that ships, with and without TLS. Nodes were killed and paused, and everything was killed nine times.

| Promise | How | Verdict |
|---|---|---|
| A large reply is current, of one instant, and has nobody else's bytes | 42,000 GETs, MGETs and EXECs of up to 6 MiB with self-checking contents, local and forwarded, beside 3,500 readers that vanished | Held. It caught a mutant that shares four buffers, but not one that returns its buffer a moment early |
| Eviction shows nothing stale, and forgets no request ID | A cache of 2 MiB under 40 MB of keys: 2.6 million reads, 263,000 TXNs and 131,000 repeats, with IDs out of order | Held. It caught a mutant of `newestID`, and one whose fill ignores newer changes |
| Reads are current and in order while members load | 400,000 keys and 1.5 million reads. A build that logs it chose a warm mate 2,051 times | Held |
| What has expired never returns, and all expires | 34,000 sightings of expired keys, across those faults | Held |
| Clients cannot starve the links in the event loop | 600 floods of GETs at one member, for 10 s | Held: writes had a p99 of 259 ms, and 268 on 29d0b81 |
| Load is never a reason to refuse | 300 streamed reads at once | **Failed**: 186 got `TRYAGAIN`. With only that mended, forwarded ones waited for each other for good, as on 29d0b81. All 300 are served since 73c9cff |

Both bugs are in [first-bugs.md](first-bugs.md). The checker mended them, so **that mend has had no independent check**.

By reading: no client can reach `PICKET.REPLY`; a round of W5 still begins after all who share it have asked; a missing marker in the cache is the same as one that was evicted; and the dry runs change nothing.
One flaw was left: during an upgrade from 29d0b81, an EXEC with a `PING` or the like should fail with an error at a head that does not yet know `PICKET.REPLY`.

**Not checked:** a real power cut; an upgrade; revocation, the overdraft and the window, but by reading and by their own tests; the bound on memory under hostile clients; and anything at full size.

| Change to a test | Verdict |
|---|---|
| The history checker takes `NOSPACE` for an attempt without effect | Stricter. It still fails the run, by name, and such a write must now leave no receipt |
| Impatient clients at 1,000 writes a second again; 5 s beside idle transactions | Stricter: both undo what the last check found weakened |
| The simulator's `forgetUnheard` | It adds a fault to a fifth of one story's runs, and changes no check. Those seeds now play out differently |
| The rest | As strict: they follow renamed code, or add cases |

## 8 January 2027: format 9, with scripts, sorted sets and IDs by hash tag

An independent check, from the requirements and from promises.md, pipelines.md, commands.md, scripts.md, expiry.md, transfers.md and feed.md.
The recorder is not part of this repository. It is that of an earlier check, adapted to what changed after `f1a3a4a`.

Seven nodes and three managers ran eight chains, as real processes. About 70 connections sent about 2,500 requests a second: alone and pipelined, forwarded and direct, in RESP2 and RESP3.
Each request was recorded with its reply and both times. The feed only *proposes* an order of each tag's writes. A model must explain each entry as the effect of exactly one request,
and each reply at a place that agrees with real time and with its connection's order. A script's draw is read from its entry, and every attempt must have been told that draw.

| Run | Commit | Seeds | Requests | Faults |
|---|---|---|---|---|
| 1 | b657ca4 | 9002, 9001 | 406,885 | as in run 2, with the weaker workload that is described below |
| 2 | d8d92ea | 9002, 9001 | 424,022 | kills of up to three nodes, pauses, cuts, lossy links, resets, planned stops, a wiped manager, a kill of everything, and three losses of the majority: one with six learners at work |
| 3 | 99f441f | 9003, 9001 | 400,915 | most of those, a drain and a wiped node; two kills of everything; eight losses of the majority, four of them with learners at work |
| 4 | 6f5bffa | 9002, 9001 | 440,465 | as in run 2, with the same verdicts; it too caught every forgery |

Each run is 135 s of faults, and a second cluster with 10 s of kills (in run 3, a repair). The machine was overloaded. The seeds fix the draws, but timing decides who gets them. The counts are of runs 2 and 3 together.

| Promise | Checked | Verdict |
|---|---|---|
| 1. No acknowledged write is lost | 86,656 plain writes, and every TXN and EXEC; last reads of every tag; `picket verify` | Held |
| 2. Keys are linearizable, and a request is of one instant | 356,017 reads and 18,493 EXECs | Held |
| 3. Views are fenced, and a replica without its lease serves nothing | the same reads, also at members that were paused or cut off; 167,180 entries, alike at every replica | No breach seen; clients see no more than that |
| 4. With no majority, views are frozen, short chains refuse writes, and whole chains and clean reads go on | every node was asked about every chain in 7 outages, of which 5 were amid a repair | Held |
| 4. Writes resume within 10 s | those 7 returns | Held: 2.6 s at most |
| 5. An ID is applied once for its tag, and a repeat gets the first reply | 4,732 repeats of answered TXNs; 167 retries of TXNs that had run in doubt; 4,479 TXNs whose ID another tag of the slot used | Held |
| 5. `OUTCOME` is current, and `IDREUSED` and `IDERASED` say rightly how the first use ended | 5,921 outcomes of TXNs; 1,101 `applied` and 418 `refused`; 224 `IDERASED` | Held |
| 6. A transfer takes effect on both sides once, or on neither. It is `HELD` exactly if a refund could supply it | 5,080 done, 6,652 refused and 311 `HELD`; the goods add up | Held |
| `UNAVAILABLE` and `MOVED` have no effect, `TRYAGAIN` is never said, and a pipeline keeps a tag's order | 77,549 and 103,672 such replies | Held |
| A script is all or nothing, and draws once in a TXN | 3,007 alone and 1,774 in EXECs; 2,516 repeats, and 57 retries of one that had run in doubt. One in eight fails after it has written, and one in 25 runs beside its replica | Held; no two applied draws of a cluster were equal |
| `EVAL_RO` is current, and of one instant, on any replica | 36,499, of which 11,875 could not be forwarded | Held |
| Sorted sets, of up to 1,500 members | 38,077 commands, and more in TXNs, EXECs and scripts | Held |
| An EXEC does not run if its watched key has changed | 7,773 that ran | Held |
| Expiry is never early or undone, and writes see it | 4,252 entries | Held |
| The feed has no gap or repeat, and is current | 29,987 pages | Held |
| A scan gives each key once, and stream IDs rise | 882 scans that moved between nodes; 8,328 IDs | Held |
| Each request is answered within 25 s, nothing dies, and the cluster heals | | Held |

**Can it fail?** Fifteen forgeries were planted in a good record, one at a time, and runs 2 and 3 caught all. They include a stale read, a lost write, a refusal that was applied, two writes swapped,
a gap in the feed, a second draw, a stale `EVAL_RO`, another tag's reply, a forgetful `OUTCOME`, and a false `IDREUSED` or `HELD`.

Run 1 found no wrong reply, but its verdict was "broken". The check was changed for it in three ways, and **nobody else had read those changes** when this was written:

- **The feed of a chain whose tail was silent was refused** for a whole outage of the managers, and the probe wanted it served. That is [a known limit](bugs/redis_scan_silent_tail.md):
  the feed reads every key (F1), and a write was under way. promises.md did not name the feed, and does now. The probe excuses just that case: a silent tail, and a member that reports uncommitted entries.
- **The forgery of a second draw found nothing to forge.** The workload retried whatever had failed before it repeated anything, and `MOVED`s kept that queue full.
  So nearly all of its "repeats" were first runs, and its count of them had hidden that. Retries after a doubt now have a queue of their own, and both kinds are counted apart.
- The summary took the count of `WRONGTYPE` replies for a line that began with "WRONG".

**Not checked:** the loss of unsynced data, since the "power cut" only kills every process; wrong clocks; damaged, old or full disks; format 8, and an upgrade; stock client libraries; TLS and users;
restores; `SCAN` tours of the masters; order between the tags of one slot; the limits of scripts; the newer conditional commands, and algebra on sorted sets; IDs that expire; throughput; and anything at full size.
The bounds of 125 ms for expiry, 1.5 s for a reply and 2 s for clean reads were not judged. Nor were needless aborts of an EXEC, or `MOVED`s to plain clients, which were only counted.

### Repeated on `b75b1ad`, after the last fixes

The same recorder, seeds and faults gave 399,113 requests. All 17 verdicts held, writes resumed within 1.3 s, and all 15 forgeries were caught.
The 15 scripts of wrong answers and the 134 of mended bugs all held on that commit too.

## 8 January 2027: splits and merges, a small cache, and regions

By another reader who wrote none of the system, with the recorder of the last section. It now follows every chain that is ever made, and joins their feeds by the rule in
[feed.md](../docs/use/feed.md#splits-and-merges) alone. It also makes `SCAN` tours of the masters. In the new scenarios a node has some 15 MB of data, and a cache of 2 MiB.
The machine was overloaded: up to three clusters shared five cores.

| Scenario | Requests at `fbfe39b9` | Again, with the fix below |
|---|--:|--:|
| 4, 8 and 16 chains in turn, and two new nodes, under kills, pauses, cuts, resets, outages of the managers and a kill of everything | 218,178 | 143,721 |
| The managers lose their majority amid 32 moves, and a node dies: 8 times, and then 4 | 314,911 | 167,039 |
| Moves and two new nodes, with no fault | 109,184 | 93,307 |
| Neither moves nor faults | 141,404 | |
| A cluster that `f1a3a4a` made and filled, upgraded while idle, and then moves under faults | 133,374 | 102,356 |
| A region is killed or frozen amid moves: 4 times, and then 8 | 83,599 | 150,212 |
| Across regions, the majority is lost amid 16 moves, and a node dies: twice | 89,918 | |
| The last section's two runs | | 310,736 |

**No reply was wrong.** Promises 1, 2, 3, 5 and 6 held, and so did those on scripts, `WATCH`, deadlines, erasures, scans and the feed. What broke was availability:

| Finding | |
|---|---|
| Against promise 4, [clean reads of one moving range stopped](bugs/record_release_stops_clean_reads.md) for a whole outage, in 1 of the 14 | Open |
| With no fault, [about 1% of transfers got `INDOUBT`](bugs/record_moves_put_transfers_in_doubt.md) | Open |
| With no fault, [a new chain's feed was refused](bugs/record_new_chain_feed_refused.md) | Fixed |
| With no fault, [a new node refused its first requests](bugs/record_new_node_refuses.md) | Open |
| [A read of 10 MB across regions](bugs/record_slow_stream_across_regions.md) had not ended after 25 s | Mended |

In one region, writes resumed within 3.4 s of the majority's return. After a region's loss, every chain took a write at every other node within 2.5 to 4.9 s in eight cases of twelve.
**The other four took 7.1 to 9.1 s,** where regions.md says 3 to 5. Three of those shared their cores with other clusters and tests. The cause was not established.
The two returns of a majority across regions read 8.7 and 9.9 s, with a probe that itself needed several seconds there.

**Can it fail?** All 21 forgeries were caught: the fifteen of before, and six in a record of moves. One of those removes what the feed says of hand-overs.

The check was changed after it had failed, and **nobody else had read these changes** when this was written:

- The first upgraded run, which is not in the table, sent the old release TXNs with reads as steps. It refuses those, and the checker took the refusals for outcomes. They are now sent only after the upgrade.
- The four open bugs still count as broken, but under their names, so that a new fault stands out.
- Across regions, the probe that times a recovery asks all chains at once.

**Not checked:** all that the last section lists, but for an upgrade and `SCAN` tours; load during the upgrade itself; `DBSIZE`; a region that is cut off and runs on; backups amid moves.

## Repeated after the last fixes to splits and regions

Neither run had a wrong answer, and each caught all 21 planted faults. Both ended as broken.

| Build | Requests | What broke |
|---|--:|---|
| `24550767` | 964,940 | 37 probes of promise 4 had neither a reply nor an error. Their threads had started after the window closed, so they were never sent |
| `9c921fb0` | 1,028,609 | One read of 10 MB in three regions had [no answer in 25 s](bugs/record_slow_stream_across_regions.md). That has since been mended |

The first mend of the probe let a late thread ask once. A second reader agreed with the cause, but found that looser: an outage of the whole window could pass.
As that reader proposed, the threads now start together within the same window, and one that is late fails the run.

Both runs also showed the two open bugs of requests that fail with no fault. Writes resumed after up to 6.3 s. In the second run, four losses of a region took 2.7, 4.1, 4.4 and 6.0 s, all while chains were moving.

## Pair leases, cells, tenants and backups that are carried on

By another reader who wrote none of the system. The four bugs that the recorder knew by name now fail it like any other. It keeps its seven scenarios and gains two, with a cache of 2 MiB, scripts and sorted sets:

- **Tenants.** Seven users take turns on each connection, amid splits, merges and faults. Three tenants share tags and request IDs, and the model holds each to what it would see if it had the tag to itself. Everything is killed twice as slots change hands.
- **Cells.** 20 nodes and then 28 hold 256 chains, most of them quiet. After a write to a quiet chain, every node is asked for it unforwarded, paused and cut-off ones too. Faults include an outage of the managers, and the drain of a node that cannot hear them.

All of it ran on three cores of an overloaded machine, mostly two clusters at a time. The counts are of the one whole run, at `fb9c458e`, with 1,213,508 requests. **It had no wrong answer, and ended as broken.**

| Promise | Checked | Verdict |
|---|---|---|
| Promises 1, 2, 3, 5 and 6; scripts, sorted sets, `WATCH`, expiry, the feed and scans | 458,766 reads, 262,777 entries and 18,951 transfers | Held |
| A resting chain serves no stale read (L9 to L12) | every member's read after each write that woke a chain | Held |
| With no majority, short chains refuse writes, and whole ones serve | resting chains too | **One write to a whole chain got `INDOUBT`** |
| Writes resume within 10 s | ten recoveries | Nine took 1.5 to 6.3 s, and **one 10.0 s** |
| With no fault, no request fails amid moves and new nodes | 102,395 requests | **22 blocked swaps got `INDOUBT`.** New nodes refused nothing |
| A release is final (S7) | 350 hand-overs, and two kills of everything amid them | Held |
| Chains come to lie in cells of 7 to 15 nodes, and every node tells of the same cells | three cells, after the faults | Held |
| Tenants of one tag have their own keys, IDs and feed | 1,269 trespasses; 1,792 TXNs under a shared ID; 725 entries shown and 65,086 hidden | Held |
| The feed names the user, at each stage of a transfer too | 82,779 entries | Held, after the mend below |
| A backup that is stopped and run again is a cut, and its totals are exact | two exports, one amid moves, against the record. One had kept earlier files | Held |
| `/readyz`, `PING` and `CLUSTER INFO` fail at a node that is cut off, and only there | 20 nodes | Held |

The doubtful write and the 10.0 s both came in the cells' first outage, with 33 processes on the three cores. The generator itself woke over a beat late 82 times in that run.
With the cores to itself, the same scenario had no such write, and resumed in 2.1 s. So starvation is the likely cause, but that is not proved. The time was rounded to a tenth and so passed; it now has three places.

| Finding, at `89550d10` | |
|---|---|
| **A wrong answer:** with no fault, [the feed lost the users](bugs/feed_loses_users_beside_large_values.md) of 7,680 entries in 16,151 once they were on disk. A tenant then missed its own refused TXNs | Mended, and checked |
| [Nodes dropped their links when a chain retired](bugs/record_retired_view_drops_links.md) | Mended after the whole run |
| [Blocked swaps still got `INDOUBT`](bugs/record_moves_put_transfers_in_doubt.md): 20 and 15 in two runs, and none in 2,318 transfers with no moves | Mended after the whole run |
| In one of those runs, seven transfers deep in one pipeline got `UNAVAILABLE` within 2.2 s, with no fault | Cause not established |

**Can it fail?** All 27 forgeries were caught. The six new ones are a trespass that succeeds, another tenant's feed or reply, a wrong user, a stale read of a quiet chain, and a backup with one old tag.

The new checks were changed after they had failed, and [a second reader judged the changes](#the-three-changed-checks):

- A script's trespass gets Redis's `ERR ACL failure in script`, where the check wanted `NOPERM`. It now takes that exact text too.
- A write that changes nothing may still delete keys that have run out, under its user's name, as feed.md says. Such an entry now needs a write by that user to that tag at that time.
- Six first logins failed after 5 s, as security.md allows, while 20 nodes each made seven slow hashes. A request behind one ran as the user before, and the feed rightly said so.
  The passwords now have a cheap hash, and every login must still succeed.

**Not checked:** what the earlier sections list, but for users and backups amid moves; restores, and so B9; a backup that is killed, or is in a bucket; deadlines, hashes and sets in backups, but for the traders' goods;
rules that change or overlap; cells with zones or regions, or that merge; pair leases with clocks that drift; imports; and anything at full size. The starved run of cells ended before its later faults, which only the earlier run had.

## The run of `8ed87192`, and a second reading

By another reader who wrote neither the system nor the recorder, from that run's logs and records and the code. The reader started no cluster.
The run had 1,846,228 requests on 32 quiet cores, and **ended as broken**, for three reasons.

| Complaint | Whose fault |
|---|---|
| A node that was cut off was late to fail its probes | **The system's.** It is mended in `f1445739`, and the check is unchanged |
| A short chain seemed to take writes with no majority | The check's: see below |
| One forgery of 27, a feed with no hand-overs, counted as missed | The checker's. It printed violations, and then panicked when the false order gave an entry to a transfer. That is now a violation too. On the same record it finds 21 kinds with the forgery, and none without |

### The short chain took no write

Chain 15 was giving slots to chain 79 when the managers lost their majority. Chain 79 took them over 0.2 s later, and a member of chain 15 was killed 0.26 s after that.

- The recorded feed has 20 increments of the probe's key in the outage, all in chain 79. They count from 86 to 105, and chain 15's last was 85.
- Chain 15's feed has no change from its release until the managers had removed the dead node.
- Chain 79 was whole. The status did not list the dead node in it, and its view outlived that node's removal.

The check took the owner from `PICKET VIEW` at the node that it wrote to, which still named chain 15. With no manager, a node outside both chains hears of a release only when a request is turned away.
It seems that none was, since the living members of chain 15 were all in chain 79, and served from that. This is inferred from the logs, which do not list the views.
No document says otherwise: `PICKET VIEW` gives the chain as that node sees it, and the map only routes (S1).

The check now asks every living member of both chains too, and takes the target as the owner if any names it, since a release is final (S7). A short owner must refuse, and a whole one serve, as before.
It asks more in two ways. A node with an old map may no longer refuse writes that a whole target could take. And the owner's head must have the acknowledged increments, with no two alike.

### The three changed checks

| Change | Verdict |
|---|---|
| A script's trespass may get `ERR ACL failure in script: No permissions` | As strict. Only scripts may get it, it is still a refusal, and an effect would still show as an entry that no request explains. security.md names only `NOPERM` |
| An entry that only expires keys may name a user | The check was wrong: feed.md allowed that before the failure. The entry must still change nothing that is live. It excused 19 entries, beside 3,204 with no user. It is a little wide, since a write in doubt excuses any later such entry of its user and tag |
| Passwords have 1,000 rounds, for 600,000 | **A lighter load after a failure, and taken back.** It spared restarted nodes their slow logins. The six failures were within security.md, and came on three starved cores. A login amid a pipeline must succeed, but a connection whose first login fails is only dialled again |

## After the last fixes, at `28fea718`

On 32 quiet cores, the record had 1,764,512 requests and no wrong answer, and all 27 forgeries were caught. The hand-overs and the probes now held.
**Its verdict is still BROKEN:** with no fault, [one pair of blocked swaps got `INDOUBT`](bugs/record_moves_put_transfers_in_doubt.md). It was not run again.

## Functions, blocking reads, a market, and an upgrade under load

By another reader who wrote none of the system. The nine scenarios keep their load, seeds and limits. None of them had tenants and regions together, or load during the upgrade itself.
Four new ones add a market to all the other load, with a cache of 2 MiB:

- **market:** the chains double and halve and two nodes join, under kills, pauses, cuts, the loss of the managers' majority and a kill of everything.
- **fair:** such growth with no fault, so no request may fail.
- **together:** regions, tenants, moves, scripts and sorted sets, while nodes and a region fail.
- **rolled:** the load goes on while the cluster rolls from `f1a3a4a`, and a node of each release is killed and paused.

Each write of the market adds a line to the ledger of every player that it touches. The last ledgers must explain every reply.

| New promise | Check | Forgery |
|---|---|---|
| No call runs older code after `LOAD` has answered | Each version of a library returns its number | An older number |
| An `FCALL` in a TXN runs once | One line, and the same random draw in each repeat | A second draw |
| `XREAD BLOCK` gives each committed line once, in order | Each reply has just the next lines. A nil is neither early nor after a known commit | A skipped line; a false nil |
| `SPEND` and `HSPEND` never overdraw, and refuse only for want | Each reply, against the ledger's sum | A wrong rest |
| A sale pays its fee and up to eight payees once, or not at all | Every ledger, and the last balances | A lost coin; a line twice |
| A unique item is never lost, changed or in two places | Each read of a player, and reads of two at one instant | A lost item; a copy |

### The first runs, at `ead9cac8`

**Five clusters were started on five shared cores, which was a mistake:** the load average passed 120. Churn, halfway, market, fair and rolled ran out of time with no verdict, and in halfway writes resumed only after 50 s.

| Scenario | Requests | Verdict |
|---|--:|---|
| calm | 47,988 | **Broken:** 192 requests failed with no fault, and the generator itself woke over a beat late 46 times. No answer was wrong. This neither confirms nor refutes the mend of blocked swaps |
| together | 62,331 | **Broken:** three logins amid pipelines got `UNAVAILABLE too many logins are waiting`, and three entries had another user than was meant. A request behind a failed login runs as the user before. No new check failed |

Market and rolled were run once more, unchanged, with only two clusters on those cores. Both held, with 173,852 and 96,557 requests. Churn's record had no wrong answer, but four replies took over 25 s.

**Not checked:** restores, and so their blind spots; imports; a rollback of an upgrade; lost unsynced data, wrong clocks, and damaged or full disks; TLS; stock clients; `FUNCTION DELETE` and `FLUSH`;
tenants' rights to functions, waits and further payees; `XREAD` with `$`, `+` or several streams; `PRUNE` and unclaimed goods; whether a market's sale was refused rightly; balancing by size and heat; latencies and throughput; and anything at full size.
Older code is excused if its own `LOAD` had no reply in 25 s, since that may still run.

### After the last fixes, at `ba273c8e`

All thirteen scenarios ran once, on 32 quiet cores. **Every promise held,** in 2,116,834 requests, and the checker caught all 36 forgeries.
Writes resumed within 3.8 s in each of twelve timed recoveries. While chains moved with no fault, none of 180,857 requests failed, blocked swaps included.
