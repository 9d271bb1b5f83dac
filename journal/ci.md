# CI as one queue of pinned jobs

`.ci/run` took an hour on 32 cores, and much was about to be rebuilt. The aim was 25 minutes with no check, seed, limit or load dropped.

## The problem, and how we knew

A design review had added the stages up (reasoned): `make test` 4 minutes, the long tests 13, the audit 5, the known bugs 4, and 27 drills 30.
The drills ran one at a time with nothing beside them, and so did most of the long tests of a package. The machine was mostly idle.

Four loads were shares of the cores, so pinning would have weakened them in silence:

| | Was | Is |
|---|---|---|
| A drill's rate | 500 for each core | `--load-of 32`: 16,000 a second |
| Its aims | on with 8 cores | `--aims` |
| Threads of `hot-key`'s nodes, also in `TestHotKey` | an eighth of the cores | `--load-of 32`: 4 |
| Seeds | 3,000 for each core | 0 to 95,999, in jobs of 1,000 |

`--rate 16000` was the first plan, and is wrong: it overrules the eight drills that have a rate of their own.
One thing does change. A Go process sizes its threads by its cores, so a node in a lane has at most 5 and a test process 3, where both could have 32.
`GOMAXPROCS` would keep the number, but turns off the node's own fitting of its threads, which is part of what is tested. The three drills that run alone have all 32.

## Measured

All on 8 cores of the 32, while other builds and tests ran on the other 24 and on the same disk, at load averages of 20 to 70. So the times are on the high side.

| What | Cores given | Cores busy | Time | Result |
|---|--:|--:|--:|---|
| `moment`, 400 chains, 16,000 a second | 4 | | | Overloaded: a repair took 32 s, and ten leases of checks 42 s. Stopped |
| The same | 8 | 6.0 | 204 s | Passes |
| `survivor`, `pause` | 6 | 4.0, 4.2 | 68 s, 56 s | Pass |
| The same | 4 | 3.0, 3.1 | 69 s, 60 s | Pass |
| All 21 drills of the lanes but the three of `moment`, two at a time | 4 each | 1.6 to 3.4 | 20 to 106 s | All pass, with their aims |
| `moment` with 128 chains, both ways | 8 | 5.0 | 134 s, 139 s | Pass |
| `overload`, `hot-key` | 8 | 3.9, 4.4 | 69 s, 32 s | Pass |
| `greedy` | 8 | 4.6 | 69 s | **Failed:** six writes ended in doubt after 1.3 s, beside the saves. One byte took 451 ms to sync. It is known to need a disk of its own, which it did not have; that was not shown to be the cause |
| The audit's two parts | 4 each | 2.9 | 166 s, 97 s | Pass |
| 90 long tests | 2 (8 for two of them) | 0.3 to 1.9 | 42 minutes in all | All pass |
| The short tests, by package | 4 | 0.2 to 3.7 | 13 minutes in all; `backup` 226 s | All pass |
| 35 scripts of known bugs | 2 | about 1 | 17 minutes in all | |
| 1,000 seeds | | | 76 core-seconds | |
| Every build and lint, from an empty cache | 24 | | 35 core-minutes | |

- **The disk, not the cores, limits the lanes.** Two drills at 16,000 a second kept it busy for 78% of the time, with 200 MB and 6,700 flushes a second.
  With two lanes a sync of one byte mostly took under 50 ms, and 81 ms while 260 MB a second more were written beside them. There are three lanes, and only one of them may have a `moment`.
  A fourth would save a minute and a half, and was not tried.
- **One sync took 725 ms,** while both audits and a cold build were writing. We blamed the deletion of a finished job's folder, on a disk that discards.
  That was wrong: deleting 6 GB took 1.8 s, and delayed no sync by more than 25 ms. It came again, up to 797 ms, after another `npm ci` and build, so the likely cause is the kernel writing out what builds leave.
  So the builds end before the first test, the audits run with the tests, and the runner flushes the disk between stages.
- **The simulator's heap is right as it is.** 400 seeds took 30 s with a limit of 1 GiB, 32 s with 128 MiB, 35 s with 48 MiB and 39 s with `GOGC=400`. We had guessed that a heap which fits the cache would win.

## The design

There are four stages, since cores can be divided and the disk cannot: builds and lints; tests; drills in lanes; and `overload`, `greedy` and `hot-key`, each alone.
The last three fill the machine or measure it, so with fewer cores they would be weaker. Seeds write nothing, and take whatever cores the first three stages leave.
Within a stage, the job with the most time ahead of it starts first, and no narrower job passes it.

Reasoned, by playing the queue on a made-up clock with the times above: 29 minutes, of which builds and tests take 15, the lanes 11 and the last three drills 3.
That counts each test at its time on two busy cores, a minute for each of 30 that were new, and five for the mutants, so a quiet machine should need less. **It was not run whole while it was written.**

| Other option | Why not |
|---|---|
| `make test` as it was, as one wide job | It hides skips, stops at the first failure, and has the flags in two places |
| `go test` for each long test | A link each time, with the job's cores held. Each package's binary is now built once |
| Seeds at the lowest priority, on the tests' cores | Tests use about half of their cores, so this would save up to four minutes. But a failure could then always be blamed on a neighbour. It is the next thing to try if time runs short |
| Drills beside tests | A test that fills a disk or restores 100 MB would share the syncs of a drill that has a limit of 1 s |
| Keeping the simulator's verdict by the hash of its binary | A fresh clone gains nothing |
| Caching old commits' binaries ourselves | With `-trimpath`, Go's own cache does it |

## Whole runs

Both were in a fresh clone, on 32 cores, with the dependencies already compiled. The first had one test compiled and repeated beside its drills, at the lowest priority.

| Commit | Time | Result |
|---|--:|---|
| `b2ab0a5` | 26 min 42 s | 367 of 374 jobs. Four failed for one data race at a node's stop, two asserted behaviour that had been replaced, and one raced with a compaction |
| `b75b1ad` | 25 min 37 s | All 374 |

So the aim of 25 minutes is missed by 37 s, and three passes in a row have yet to be seen. All 27 drills passed both times, `greedy` included.
In the second run the lanes ended at 22:47. The three drills that run alone take 2:37 more, and keep at most 8 of the 32 cores busy.
A run between those two was stopped after 35 s, to take in a fix of the feed.

The race came from a late fix whose own tests passed under the race detector: it needs a report under way just as the node stops. The test of two bad blocks failed 8 times in at most 40,
when a compaction merged the patched table between its rounds. It now holds compactions back until it has copied the disk.

## The mutants

Each took 7 s to build, 174 times. Now a mutant that changes only the bodies of functions becomes a renamed copy of each, in one overlay for all, and the original hands over to it
if the environment says so. Putting the changed body inside the original would have been shorter, and wrong: `x, err :=` would shadow a named result there.
A mutant that changes anything else is built by itself, as before.

Each mutant first tries the seed that last caught it. That saves the whole search until the simulator changes, and then nothing.

The catching seed must now pass with no rule broken. That paid within the hour: seed 7 failed for a fault in a new story, and the old test would have called over a hundred mutants caught by it.

The first catching seeds of all 174 added up to 28,524, and four made up two thirds of that. A mutant that one seed in 10,000 catches escapes 30,000 new ones once in twenty changes.

| Mutant | First seed | Staged in `takeovers.go`: the operator's stories that catch it, of 300 |
|---|--:|--:|
| L7 a lost witness is given the longest lease | 9,516 | 26 |
| V7 a view follows a bar | 6,566 | 18 |
| V7 views follow the witnesses | 1,959, and later 3,244 | staged last, and not counted |
| V7 wait for a lost witness's promises | 1,387 | 29 |

One seed in eight plays that story, so each is now caught about once in 100 seeds. With no rule broken, 10,000 staged stories passed.
The first try caught nothing: it raised the lease at the start, so no view had opened when it looked for one.

A mutant of W10, which settles a transfer onto another tag's receipt, had not been caught after some minutes. Nothing ever asked for that receipt again. Now the other tag repeats its TXN, and seed 0 catches it.

## With splits and regions

A whole run of `c567f870` had 407 jobs, and took 32 min 8 s, which is over the 30 allowed. Tests of moves on real processes, and two more drills, were added; nothing was tuned.
Two jobs failed, and both were faults of the product: [a seed](bugs/clocks_hour_jump_flickers.md), and [the drill of regions](regions.md#a-second-connection).
After the fixes, all 96,000 seeds and the 47 jobs nearest to the changes passed. The whole was not run again.

The runner removes a failed drill's logs along with its temporary folder, though its error names them. They had to be made again.

## With cells and tenants

The next whole run, of `f119db84`, failed in one job, for [a real stall in the store](bugs/store_frozen_changes_merged_by_each_read.md).

| Change | What it gained |
|---|---|
| The store's tests in four jobs, and the backups' in two | The tests ended at 15:23 in place of 19:12, though there were more. One job of twelve minutes had kept all drills waiting |
| Seeds get at most a third of the cores while the last tests end | They had taken every core, and the first drill had waited 104 s for its twelve |

| Commit | Time | Result |
|---|--:|---|
| `8ed87192`, with the first change | 30 min 18 s | 428 of 429. A manager waited two seconds before a refusal, which is just how long its caller waits |
| `28fea718`, with both | 28 min 27 s | All 429 |

Tests use 175 of the 390 core-minutes that they hold. Seeds at the lowest priority on those cores, with a fourth lane, might give 26 minutes (reasoned). That was not tried, since a neighbour's noise would cost more than it saves.

## With functions and trades

`e86067c1`, which has the Go code of `28fea718`, passed whole in 29 min 36 s. Its `make test` passed on two cores, in a fresh clone: 127 jobs in 34 minutes.
`a763cdd4` then passed all 444 jobs in 29 min 41 s. That is three whole passes in a row, each under 30 minutes, with little to spare. The aim of 25 is missed.

Seeds take a fifth of all core-minutes, so we profiled the simulator. It is flat: allocation has 20%, and the planner 15%. Quicker seeds would gain little in any case, since the three lanes take ten minutes with or without them.

## Using the idle cores

Whole runs had grown to 42 to 50 minutes, and the aim was 25 again. **It is missed:** the model below gives 33 minutes
where it gives 50 for the old queue. In proportion, a run of 42 minutes becomes one of 28.

A review had reasoned its way to 23 minutes, from times in which 1,000 seeds took 116 s. In the next recorded run they
took 201 to 367 s, and 208 s when we measured them on a host of the same kind. So the seeds cost 400 core-minutes, and
not 186. Twenty-five minutes of 32 cores are 800.

| Core-minutes, from the recorded times | Held before | Booked now | In use |
|---|--:|--:|--:|
| Builds and lints | 53 | 53 | Taken as all |
| Tests | 645 | 448, and 88 for the audit and the tests of drills | Taken as 45%, as measured earlier |
| Drills | 298 | 249 | About half, and nothing else may use the rest |
| Scripts of open bugs | 79 | 0 | |
| Seeds | 400 | 0 | 400 |

### What each step gains

These are **modelled,** each on top of the last: `TestTheWholeQueue` plays the real queue on a made-up clock with
`.ci/times`. A job with no recorded time counts a minute. The model assumes that a neighbour slows nobody, which flatters
it: a virtual core may share a real one, and most jobs of seeds took either about 205 s or about 270.

| Step | Minutes | Gain |
|---|--:|--:|
| The old queue | 49:38 | |
| The scripts of open bugs move to `make known` | 47:06 | 2:32 |
| Seeds run at idle priority, on every core that no drill has. The last third come in jobs of 250 | 37:13 | 9:53 |
| So do the tests of six packages that no delay can fail | 35:21 | 1:52 |
| Light tests share two of their three cores | 35:49 | None alone: the seeds are now left waiting for the last three drills |
| Those three drills get 16 cores in place of 32, and seeds the rest | 33:30 | 1:51 with the step before |
| `TestUnreadWritesMatchAModel` takes 21 s in place of 321 (measured) | 33:23 | 0:07 |

**Two bounds now meet at 33 minutes.** With no seeds at all, the four stages still take 33:31. With every test sharing,
the stages take 30:45 and the seeds still end at 33:22. So neither a better order nor cheaper seeds gains anything alone.
If tests use 70% of their cores, and not 45%, the run takes 37 minutes. Each job's busy cores are now recorded, so the
next whole run will tell. To reach 25, a quarter of the work must go, or move to a second machine.

### Idle priority is not idle in a session of its own

Each job has a session, so that its processes can be found. With `sched_autogroup_enabled`, the kernel divides a core
among sessions first, and only then looks at a thread's policy. We measured a busy loop beside an ordinary process, on one core:

| The loop | The other's share | Its wake-ups were late by, p99 |
|---|--:|--:|
| `SCHED_IDLE`, in a session of its own | **50.0%** | 4.6 ms |
| The same, with 19 written to `/proc/PID/autogroup` | 98.4% | 0.26 ms |
| `SCHED_IDLE`, in the same session | 99.4% | 0.09 ms |

So `chrt --idle` alone would have halved the tests' cores. The runner lowers the session too. It does not pin seeds
to single cores, but moves them all whenever a drill starts or ends, so none is stranded behind a long drill.

In one real run on three cores, `TestRealPacketLoss` passed in 69 s beside three idle jobs, where it usually takes 63.
Four of the six idle packages now also run without the race detector, since their tests share nothing between goroutines.
`TestEveryChain` then took 160 core-seconds, and had held three cores for 224 s. The model does not count that gain.

### Sharing cores

The first rule let every unmarked test share two of its three cores. We ran eight long tests two at a time on three
cores, which is harsher, while other builds brought the load average to 58. Seven passed, in up to 2.5 times their usual
time. `TestRealPacketLoss` failed: managers' commits took 500 ms, and status called a member failed while the test watched.
So a long test of `test/`, or any that takes over 45 s, shares nothing until it is measured to need less than one core.
In the model that caution costs 8 s, since the seeds use what it leaves. Other tests keep at least two cores until they are
measured, and they have passed on two before.

### Not taken

| Option | Why not |
|---|---|
| Drills beside the tests | It shortens only the stages, and the work still takes 33 minutes. A test's writes would delay the syncs of a drill |
| Tests on tmpfs | It was only a way to let drills run beside them. Races would lose the window of a real sync |
| A fourth lane | It too shortens only the stages |
| Seeds built with their own profile, `GOAMD64=v3` and Go's size-specialized allocator | 64 seeds took 15.2 s against 15.3, with the same results (measured side by side) |
| Fewer lookups in `kv.Memory.Apply`, which has 8% of the profile | 16.0 s against 15.3, which is noise |
| A smaller heap, or huge pages, for seeds | 32 seeds took 6.7 s of user time with 1 GiB, 7.0 s with 128 MiB, and 6.5 s with huge pages |
| The tests of `chain` without the race detector | They start no goroutine, but the package uses `unsafe`, and `-race` also checks pointers |

### A disk in memory that copied its files

`TestUnreadWritesMatchAModel` was the longest test. Its profile had 87% in one `memmove`: Pebble's crashable disk in
memory copies a whole file at each sync, and the race detector checks every byte. The test never crashes its disk, and
only two of the 28 callers of `coldStore` do. The others now get a plain disk in memory. The store's tests that do crash
still pay that price, and a disk that copied only what has changed is the next thing to try there.

### `make test`

It took 63 minutes on three busy cores, and should take 15 on two quiet ones. From an empty cache we measured, in
core-seconds on a busy host: 42 for the runner, 555 for the build with the race detector, 454 for the tests' binaries,
and 58 for `go vet`. That is about nine minutes on two cores, before any test. So `make test` drops staticcheck and the
comparison, and takes from each package the tests of under a second, and the quickest others up to 10 s in all. It knows
them from `.ci/times`, so nobody marks them. They run just as in `.ci/run`, which a build without the race detector
would not ensure. **The whole was not measured.**

### The first whole run

It had 26 cores, beside other work on the remaining six, and took 48 minutes (measured). Stale hints made the search for mutants take 22 of them.
It found three faults that no author had seen, each where two changes met: [after-e1856781](after-e1856781.md#what-the-whole-runs-found).

With that run's times the model gives 32:16 on 32 cores: tests end at 18:03, and the drills' three lanes take 10:43. It would let light tests book a core and a half.
We kept two, and no sharing for a long test of `test/`, which is how the run had gone. That costs 1:06 (modelled). A test's bursts are far above its mean, and one failed job costs more than a minute.
The next whole run took 35:54 on 32 cores (measured), of which `overload` took three minutes while the host had four of its cores.
**Twenty-five minutes are not reached.** The stages alone forbid it: the drills cannot share the disk with the tests, and take 14 minutes after them.

### The last runs

A whole run of `3e26f789` on 28 cores, while the host took up to two fifths of them, failed two jobs. One was [a test that measured the machine](bugs/count_of_questions_goes_by_the_clock.md).
The other met [a disk that stalled for most of a minute](noise.md), and then [a fault of the planner](bugs/slow_commit_is_held_against_learners.md). Such a stall can still fail a test that waits for 60 s.
