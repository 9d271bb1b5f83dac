# A second reading of the checks that changed

CI was rebuilt as a queue, and several tests were changed. Each change was then read against `f1a3a4a`, independently of its making.
All of this is reasoned from the code, unless it says that something was run.

## CI

Run: `CI=true bash .ci/run -list` in a fresh clone, with no standard input, on 32 cores. It gave 374 jobs and left none out. The whole queue was not run for this reading.

| Check | Verdict |
|---|---|
| Go tests | The same. All 51 packages with tests have a job, and 117 long tests have one each. A package's job skips only the tests that have their own. `-race` and the tag go by the same list of packages |
| The store's three deeper runs, the darwin vet, `compare`, lint | The same flags |
| Audit | The same seed, duration and rounds. Each part always seeded its own generator |
| Known bugs | The same choice of scripts. As before, only one that cannot be loaded fails the run |
| Seeds | 0 to 95,999, each once, and the story at full size |
| 27 drills | The same names, seed, rates, sizes, chains and aims. No limit changed. The tests that run drills name their rates, so pinning leaves those alone |
| Mutants | Stricter: the catching seed must pass with no rule broken. One number switches on one mutant, and the noted seed is only a first try. Of the 174, two changed their names, one of them with the code that it broke |
| Failures | The run passes only if every job did. A job whose build failed counts as failed. So does a test that gave no verdict, or skipped on a machine that lacks nothing |
| Cached verdicts | None: the tests run as binaries, or with `-count=1` |

**Not the same:** a process has only its job's cores, so it runs 2 to 12 threads at once where it could run 32. A race that needs more is less likely to show,
and the store replays and warms fewer chains at once. Only `overload`, `greedy` and `hot-key` still have all 32. That is the price of running jobs side by side.

Run, on the shared binary of 216 of the 220 mutants: with none switched on, 200 seeds passed. Then each was switched on for its noted seed alone.
That caught 197, and each of those seeds passed in the same binary with none on. The other 19 had a stale seed or none, and the search caught each within 70 seeds.

## Tests

| Change | Verdict |
|---|---|
| Four more families of commands in the random tests | **Weaker, and mended.** The first seven were drawn 7/11 as often, and three of them also drew the new commands. Now the first commands and families have a whole check to themselves, beside one of all |
| Two more keys in `FuzzRequests` | **Weaker, and mended.** Each older key was drawn 12/14 as often. Each older command now has two seeds |
| What the comparison with Redis excuses | Only new commands. `SINTERCARD` is the only older one with a count of keys, and was excused before |
| `GEOADD` as the absent command, a stream as what cannot be imported, `TAGEXPORT` as what is no step | As strict |
| The head that is left out of `CLUSTER SLOTS` | Stricter: it matches the whole reply |
| The audit takes `HELD` for an end, and `TRYAGAIN` for a fault | Stricter. `HELD` must never be taken back, and must have delivered nothing |
| The story at full size at the newest format | As strict: it runs what a new cluster does |
| The two ties of clocks, and the second restart in doubt | As strict. One tie now sells, as the rule allows, and checks that the lifetime is whole |
| Transfers in a doubt, in place of the known bug's script | Stricter: 100 for 64, and its verdict fails the run. Its clocks jump ahead, where the script's stepped back |
| The patched table's helpers; the further stories of takeovers, cuts and a shared ID | The same checks, on more cases |
| Power cuts that are spread over time | The same checks. Cuts of one instant are half as frequent in that story, which is new itself |
| Two lost chains on format 5 | Went with its code. The test above it still expects a chain to be called sealed |
| M3's check of floors sees an emptied witness's first note | As strict. It excuses more only if the note is *told*, and a run tells none before its floor has been checked. So the note is from an earlier run, which is the stated limit, and a manager cannot excuse itself |

Some fifty tests went with the rewrites of refusals, of the feed's age and of the old formats. They were not read again here.

## `farewell.json`

The file is sound: it names random incarnations, is written after the last reply, and is as true in a copy.
But the planner took one ended member for proof that the others' first processes had lost their leases, and L5 lets them do without two.
So a chain could restart beside four running twins where it had waited. A test of the planner showed the restart, and it is mended (`bugs/known_twins_fork.md`).

## The recorded check

Its author changed it after [its first run failed](independent-check.md#8-january-2027-format-9-with-scripts-sorted-sets-and-ids-by-hash-tag). Another reviewer read it against the earlier tester's recorder,
and read the reports of all four runs. No copy of it as of run 1 was kept, so that step itself could not be compared. The reviewer did not run it.

| Change | Verdict |
|---|---|
| A refused feed is excused if the tail is silent and a member has uncommitted entries | **The probe was wrong, and the excuse is justified.** At `f1a3a4a`, promise 4 covered only clean keys, its limits named those being written when the tail fell silent, and F1 called a page a read of every key. [A bug's file](bugs/redis_scan_silent_tail.md) said it in so many words, but feed.md did not. Run 1's six complaints were all of the one chain whose tail was paused. Clean keys of that chain, and the feed of every other, must still be served |
| How wide that excuse is | A little wider than R1: one member's entry excuses every node, even before the mark has passed it. It is not counted, so no report shows whether runs 2 to 4 used it. A page that is served is checked as before |
| Retries after a doubt have their own queue | Stricter. Repeats of TXNs rose from 3,534 to 6,237 and 7,387 with the same seed, and a run that sees no true repeat now has no verdict. Retries after a mere refusal fell by up to a quarter |
| `WRONG:` for `WRONG` | As strict. All three places that report such a fault write the colon |
| Against the earlier recorder | Stricter: a probe's complaint now fails the run, as do `TRYAGAIN`, `CLUSTERDOWN` and RESP3 on a RESP2 connection. A repeated refusal must match word for word. There are 15 forgeries for 8. The older commands are drawn less often, to make room for the new |
| Seeds, limits and faults | Runs 2 and 4 kept run 1's seeds and list of faults. Run 3's other seed came on top of those |

## Late changes to the protocol

The same reviewer read these for a lost write, a stale read, a fork, a chain that stays down, and a rollback to `f1a3a4a`. They are reasoned, but for the first.

| Change | Verdict |
|---|---|
| C8 together with I9 | **A fork, and mended** ([more](bugs/known_twins_fork.md)). Each rule was sound alone |
| C8 counts former members | Sound. A view after the last that counts has only constant members, and one that kept fewer than three has had its bar (V7). A removed member keeps the promises that it gave. A manager of format 8 drops `Since`, which only makes C8 wait |
| C8 counts a moved member | Sound. It counts only if the move came straight after the view that has opened, so it was proven there |
| C8 goes by floors | Sound. A dropped copy offers no log, and so does not count |
| D4's stays | Sound. A follower that was not in the view before gets no stay, nor does an emptied disk. A member on an old disk is trusted no further than before the restart: not below what any log knows to have committed |
| Clients wait out a restore's last step | Nothing waits for good. The step needs no further write to commit, and both reads and writes keep their deadlines |
| I9's count of ended members | Sound: it takes as many as a lease cannot lack |
| A newcomer's time of day | No early deletion found. A node that waits for an objector refuses only what needs the time |
| `MOVED` on the replica port | Such reads are forwarded, so they are current. A slot whose write was moved stays moved |
| The feed's ages at an upgrade | Sound, but for one case. If a block of format 8 is dated in the future, each restart counts the time since the upgrade twice for those blocks. They then left early, and a reader was told that it had fallen off. Mended since, with `TestF5ARestartCountsTheTimeSinceAnUpgradeOnce` |
| `IDREUSED refused` | Sound. A pending transfer and a lost outcome are not taken for refusals |
| One seed for each request, and the memory of scripts' replies | Sound. Every parse draws a seed, and an `EXEC`'s commands share one stream. A claim is at most a quarter or so of its part |

## Changes after the first whole run of CI

Read by the same reviewer, and not run.

| Change | Verdict |
|---|---|
| Two bad blocks in a patched table | As strict. The blocks and the bounds on lost keys are the same, and the second block is now sure to be in the patched table, which is the case that the test is for. Its second round starts from a crash, where it had a clean stop |
| The store may ask for its restart while it opens | As strict: the same words are required, wherever the bad block is met |
| `fill-tag` for `fill` in the test of a tag's count | The same check. `f1a3a4a` sends `fill-tag`; only format 5 sent the other |
| `FUNCTION` for `EVAL` as an absent command | As strict |
| The client of a release that names no cluster; Raft with no greeting | Went with their code. `f1a3a4a` answers `PICKET CLUSTER`, and greets any manager that names its process, as this release does. Three tests still keep a client to its cluster |
| The farewell's incarnations | The same ones, taken at the same point of the stop |

## Tests that changed with splits, regions and the partial cache

A reviewer who wrote none of them read each test that was changed or deleted after `673ba3a`. Those not listed only follow a signature, a fixture or a moved line, or only gained checks.

| Change | Verdict |
|---|---|
| `TestDisksThatDifferFourfoldFillTogether`: from `df` to the status's bytes, and from 12 steps to 10 | **Looser, and partly mended.** It compared the planner's own figures. It now counts the bytes itself, takes 12 steps, and ends by holding the blob files to ten points. **By `df` the disks are not within ten points:** two runs were up to 19 apart, while the blob files were within 4. Logs that copies hold are the likely cause |
| `TestPowerCutsAmidMoves`: 4 cuts, 12 chains and 100 saves, for 6, 24 and 400 | **Looser, and restored.** The large one had never been seen to end under `-race`. It passed in 158 s on three busy cores |
| The `regions` drill times writes of its own, and not the probes' | The same claims and limits: 3 s, and 5 s. It drops only the probes' pace. But the probes had no limit left, so they now have promise 4's 10 s. One run took 4.44 and 3.01 s for a region, and 1.64 s for the majority. **The first draft's aim for a write's time without a region, 1.5 times the usual, is still only printed** |
| `TestLinksNothingThatInjectsFaults` allows `wan` | **Looser,** as `picket dev --regions` needs. The relays dial only that command's processes. `TestOnlyDevLinksTheRelays` now keeps them out of nodes and managers |
| The story of moves raises `seen` after the event | As strict, but for a request that begins in the same instant. `attempt.Done` does the same |
| `TestALostHalfOfASplitIsRestored`, `TestAChainThatASplitMadeIsRestoredAfterItsLoss` | As strict. The checks of data are the same, and a refusal became a restore that another test does in full |
| `count.py` reloads its map after each `MOVED` | The same checks. It avoids a fault of redis-py 4, which `docs/run/growing.md` names |
| The upgraded cluster adds nodes of the new release | The test was wrong: the old one cannot join at format 9 |
| `TestPowerCutAmidASplitWriteBack` rewrites 1 MiB in each entry | Stricter, since it now asserts that it reaches its case |
| The tests of logins, of a restart with room for all, and of rounds | Stricter |
| Two scripts of a tag's restore became Go tests | As strict, and they allow the other player no wait. The full disk is one node's, where it was all three's |
| Damage to a bundle may cost the IDs in it | Wider by the row's own span, and only for bundles |
| `TestLargeKeysStayWithinTheirRoom`; the late readings; the notice of a small cache; the rate of expiry; a forgotten ID among more chains | Each follows a change of the product, with the same check or tolerance |

## Late changes to splits, regions and the loop

The same reviewer read these for lost data, wrong answers, crashes and hangs. They are reasoned, unless a run is named.

| Change | Verdict |
|---|---|
| A note foresees a term; a second sender (M3) | Sound. A floor can only rise by it, and an acceptor syncs under one lock, so an overtaking call is not answered early. On real processes in three regions, 34 times the leader was killed or cut off, and a follower then killed amid the election, a third of them wiped. There was always a leader again, no view went back, and none of 14,500 purchases was lost or doubled |
| Views share a commit (M9) | Sound. A round is held for four trips and a tick at most |
| A lost chain is gathered from a cut (B8) | No fault found |
| All small keys are loaded after the list | Sound. To the full pass, the list's keys are like those that reads have fetched |
| A copy's walk ends at the receipts that it began with | Sound, as long as those are the last space of keys |
| Spinning locks, the urgent queue, shared questions, the slot index and the crew | No fault found |
| Chains that split by themselves | **A hang, and mended.** A large chain that a restore had opened could be split while others were sealed. The split waited for the restore, which, once interrupted, refused to go on. `TestNoChainIsSplitAmidARestore` shows the split. An operator's `picket chain split` at that moment can still do it |
| The rest of placement by region, bytes and load | No fault found |
| A jump of exactly an hour (E1) | Sound, but the status kept the old threshold, and could say that the cluster waits when it does not. Mended |

## Tests changed with pair leases, cells, tenants and final releases

By a reviewer who wrote none of them, from the whole diff between `f119db84` and `5bd5d478`. **All of it is by reading:** no test or mutant was run for it.

### Those that ask less, or something else

| Change | Verdict |
|---|---|
| The simulator's voters send entries and requests for votes before the whole note is held (M3) | **The check of those two sends is weaker, as the rule is.** It moved to where it matters: each win and commit checks the whole note, by the simulator's own sum, and two mutants cover that. The rule is sound, since a forgotten entry was never counted, and a forgotten candidacy never won. A send was checked against the product's own `Note.Claim`, so an empty claim would have passed. **Tightened:** the simulator now works out what each step owes, and `TestM3WhatEachStepWaitsFor` holds each claim to the rule. A leader's term is already synced by its win, so the claim of `Lead` is a second guard |
| `checkNoneWouldMiss` and the invariant of dirty keys pass over moved rows | Narrower, and rightly: only in an entry that installs or drops rows, and at a replica that does not serve the slot. The story's readers check the slot too, and a mutant of S1 or S5 must still show in their replies. The invariant alone also excuses all such rows that are not data; the oracle does not |
| Four seeds in five use pair leases | Every check stays, and one is added. **Leases without pairs, as a cluster has before its upgrade, now get a fifth of the seeds,** and the first 3 s of another fifth |
| `checkTheMoment` aims at the release in 70% of runs | Stricter where it aims, and `checkReadsGoOn` excuses less. The earlier random strike gets the other 30% |
| `TestALostHalfOfASplitIsRestored` restores without `--partial` | Stricter. `TestALostChainKeepsNoRowsThatItHadGivenAway` keeps all of the old refusal, with a short retention. The command's exit codes were no longer checked. **Restored** there: 1 for the refusal, and 3 for the restore with `--partial` |
| `TestAgainstRedis` does not compare `COMMAND INFO memory` | Only the new command is exempt, for the reason that `OBJECT` is |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `record_release_stops_clean_reads.py` became `TestCleanKeysAreReadWhileTheirReleaseIsInDoubt` | As strict now: it reads after 5 s. Its first form waited for up to two minutes. It can miss its aim and pass if the release commits first, where the script gave no verdict |
| The simulator runs the shipped mover | Stricter. It still thaws at any moment, repeats a release late, and runs two jobs side by side |
| Mutants | None is gone. R1, W10 and C1 follow their lines, and break the same thing. `catching-seeds` is only a hint |
| CI deals the tests of `store` and `backup` into several jobs | **It drops none.** Each short test goes to exactly one job. The first job skips only what the others name, with anchors, so it still runs examples and fuzz seeds. A job fails if one of its tests gives no verdict. The flags and the race detector are the same |
| CI's summary; `TEST_BINARIES`; `.ci/release` and `.ci/times` | No verdict depends on them. Both ends of the variable were renamed |
| The drills' `narrow` and `--breakable` | Only `picket-lab scale` uses them, so CI's drills still probe every chain, read the shelf, and can break every link |
| `setLanes`; the census, eight nodes at a time, and of members only | The same lanes and claims. Only members' views were ever read there |
| `Deaf` lets the messages of pairs through | It disowns the deaf chains' promises first, and 30 half-told chains are still counted from the nodes' answers |
| The probes count chains by `INFO`, and find members by slot | The same account on every chain |
| The generator takes a bulk `OK` | Only from Redis and its like |
| The couriers' tests call `Stirred` first | The same assertions. They no longer show that a new head finds its outbox unasked: that rests on tests of real nodes |
| `TestThreadsFollowTheLoad` | The floor rose to six threads, so two phases rose to stay above it. The counts are still exact |
| `TestImport`, `TestUpdatesRebuildTheMap`, the store's model, the backups through splits | Stricter: a stream's entries, more kinds of change, an upgrade at any step, and an export of each backup |
| The sorted set's scenario; `CLIENT HELP` | Exact, as before |
| The other tests of `chain`, `command`, `control`, `eventloop`, `manager`, `node`, `peer`, `plan`, `server`, `view`, `wal`, the commands and the alerts; `bench/` | They follow new signatures, or only add |

### New tests that were loosened after they first landed

| Change | Verdict |
|---|---|
| `TestGrowthCopiesLittleMoreThanTheNewNodesHold`: 1.25 times the least from 24 nodes to 48, for 1.15 | **Looser.** It has no fault in it, and follows a price that the planner now pays for runs of chains. The test of a new cluster was tightened |
| `TestUnreadWritesMatchAModel`: 3,000 steps, for 10,000 | **Lighter, and restored.** Its commit speaks only of its length |
| `TestCleanKeysAreReadWhileTheirReleaseIsInDoubt` ignores the reply to its write | **Looser, and restored.** It demands again that the chain refuse. No reason had been given |
| `TestInALargeClusterAMomentsReadsGatherAndASecondsSpread` is deleted | It went with the design that it tested |

### The harness of `picket-lab scale`

Its author lightened it after runs at full size had failed. Another reviewer read the changes since `2697636e`, and did not run it.
**It is not as strict as the harness that failed,** and the system changed at the same time. So its later passes do not show that the first failures are mended. No check of an answer changed.

| Change | Verdict |
|---|---|
| About 615 probes at one write a second, for 902 at two; 3 s around a fault, for 7 | **Lighter:** a third of the probes' load. Each must now make three writes. The bystanders are always the same chains |
| The moment's victims hold at least 450 chains, for 600 | **A smaller fault.** 300 must still be half told |
| It waits two leases at most for the removals | **Weaker:** a removal that does not come no longer fails it. Such a chain must still refuse writes, serve reads and resume, and does not count as half told |
| After a zone's death, it waits for whole chains as long as the run lasts | **Weaker:** the limit of two minutes is gone. The runs took 27 to 36 s |
| Nodes run under `nice`, and only their links to managers can be broken | **Easier** for the managers. It stands in for their own machines, and thousand-nodes.md names the priority |
| Refused writes are tried again every 50 ms | Lighter in load. The pause itself can only lengthen the time that is reported |
| The census asks eight nodes at a time, and only members | As strict. Only members' answers were read, and a later look can only find fewer that are behind |

The restored tests then passed, and seed 11 caught the mutant of `Canvass`. That of `Lead` was not caught in 150 s on eight cores, as its author had foreseen: a win has already synced the term. It was taken out again, and `TestM3WhatEachStepWaitsFor` pins that claim.
The recorder's new check of a hand-over was read by someone else. It is as strict: a write to slots that no member says have left the short chain still fails it.

## CI's own changes, from `f119db84` to `28fea718`

A reviewer who wrote none of them read the changes to `test/ci`, `.ci` and the Makefile, and ran nothing. **The same checks run, at the same strength.**
The Makefile, the seeds, the mutants' job, the drills' arguments, the timeouts and the race detector are unchanged.

| Change | Verdict |
|---|---|
| The short tests of `store` and `backup` are dealt into four jobs and two | Each test is in exactly one job, with the same flags and cores, and must still give a verdict. Tests in different jobs no longer share a process |
| While tests run and a drill is ready, seeds take at most a third of the cores | Only the order changes. The limit ends with that stage, and the run ends only when the queue is empty. The last tests have less load beside them, which no check specifies |
| The summary repeats each failed job's cause | Only output. A run still passes only if every job does |
| `.ci/times` | It orders the queue and times a reminder, and selects no job. The one name that has gone is `known/record_release_stops_clean_reads`, whose replacement is judged above |
| `TEST_BINARIES` | Both ends are renamed, so clusters still run the checked binaries |
| `.ci/unlinted` | It follows `plot.py`, which moved unchanged. No further file is exempt |
| `.ci/release` | It changes the archive's contents, and has no check |

## With functions, trades and blind spots

Each reader had written none of what they judged.

| Change | Verdict |
|---|---|
| Expected refusals gained their key and value; the audit's model and the simulator's feed check know the new steps | As strict or stricter. Five scenario files were not read |
| The simulator's courier waits only on its first try | No check is weaker, but long waits are played less often |
| Four files of the backups' tests; four of XREAD's | Added assertions, and set-up that moved |
| The test of a full cache fills the key's own shard | As strict |
| A drain with one replica expects one more view | Still an exact match |
| `FUNCTION` and `FCALL` are no longer unknown commands | None looks weaker, but only the author's list was read |
| The follower's test rig | Not read by another. Its author changed no assertion |
| `bench/regions calm`, which is new, failed its first run on a new cluster's own evening out, and then ignored the views of its first 15 idle seconds | As strict under load, but weaker before it. It now excuses only evening out, as that reader advised. Another reader confirmed that, but for the instant between its two counts |

## With the fixes after 07516e4a

Each was judged by a tester who had not written it. The first table changes no fault test's limit, timing, workload or seed.

| Check | Verdict |
|---|---|
| Expected errors in `limits_test`, `payees_test`, `functions_test`, `progress_test`, `tenants_test` and `ids_release_test` | As strict. Only the words changed |
| `TestScripts` in `server` | Stricter: a paid repeat after `SCRIPT FLUSH` must get its reply |
| `TestSecurity`, `hello_test`, `shop_test`, the client's mock node, the clocks' tests and the chain's harness | As strict. Only their set-up changed |
| The import's tests | As strict, and one stricter. The row "there and back" moved to a test on a real Redis |
| `TestOldBackupsAreExportedAndTheLinesImported` trims its lines | As strict on their content |
| The tests of earlier releases | As strict for formats 5 to 8, and they now cover 9 |
| `TestACallerCannotPassAnActionOffAsAScrub` | As strict, with one more action |
| Two mutants of E1 patch the new code, and one was deleted | As strict. The deleted one repeated another |
| The script `movein_second_redis_deletes_the_first` | The script is wrong. Its first import is from an idle master whose replica was promoted, which must not be called safe. With `--unused-replica earlier` it fails on `07516e4a` and holds now. `TestARedisThatWasSplitOffDeletesNothing` replaces it, and is a little stricter |
| The hostile scripts' bound on steps in `script` | Found looser twice. Compiling no longer counts as steps, which first left it [unbounded](bugs/elder_compiling_holds_chain.md). The test now allows just its work, and only on a cold cache, as the second reader asked |
| The simulator's `noteIssued` and `checkTakeover`, which met a chain's last view for the first time | Found looser twice. They now fail unless that view has no members, its chain has retired, and its feed has run out, as the second reader asked. A mutant guards the last |
| The simulator's `checkMovesEnd` | Found looser, and then as strict: it excuses a split that was called off only after the story's new rebuild |
| `test/known/run` | Stricter: a missing program or module fails it. A script whose staging times out still does not |

After `0675b329`, three fault tests were judged wrong, and changed:

| Check | Why | Verdict |
|---|---|---|
| The drill's mutant `L6 release` runs with a lease of 4 s, and must show the stale value | [It escaped on busy cores](bugs/drill_mutant_escapes_on_busy_cores.md) | As strict, by reading |
| In the simulator's story of three regions, a disk gives 24 entries for each read, and not 8 | At 240 ms a trip, 8 were no more than the clients write, so seeds 493 and 12747 never mended. A real disk fills a message | Accepted. Both seeds fail at 8 with the new rule M10 switched off too |
| A tester's own checker allows 20 ms between different chains' times, in runs with wrong clocks | It failed such a run by ordering two chains' entries by their times, which nothing promises | The failure was the checker's. With the allowance it is slightly less strict, so runs with right clocks have none |

The other changes after that commit:

| Check | Verdict |
|---|---|
| The drill's mutant `V3` also stops nodes from fetching maps, which now bring views too | As strict, by reading. The drill may miss a break of the first way alone |
| `noteIssued`, read a third time | Slightly looser, since it excused a recovering chain. That excuse is gone |
| `limits_test`, `bootForMoves`, `sim.go` and `damage.go` | As strict |
| `checkHalted`, and a trap on a view with no members | Stricter, and as strict |
| The simulator's new story of setbacks | Looser than it needed to be. It now has the tester's own stricter checks |
| `TestARestoreFinishesASaleWhoseVerdictOnlyAPayeeHas`, for a test that expected the bug's warning | Stricter |
| `TestAFailingStorageIsNoReasonToGiveUpCuts`, `TestACheckSaysThatAnErasedPlayerCannotBeRestored` and `TestLinesAreReadHoweverTheyWereSaved` | As strict |
| `TestTheSlowLogBlamesOnlyTheSlowRequest` | Looser: it no longer checked the cut of a long argument. `TestTheSlowLogCutsALongArgument` does, as the tester asked |
| The scripts of the managers' fork, of twins and of the returning disk stage only what is left of each | Sound for that |
| `TestOnlyAnEarlierReleaseSeesAMemberInAGoneChainWithAGap` gives its chain slots and an epoch | The same assertions, but its old input had lost two. The new test of that input now has them |
| `expectNothingEarly` | Stricter |
| The drills' recorder keeps its ops [in blocks](bugs/drill_record_stops_its_clients.md) | As strict, by reading. As before, a claim can miss ops if one is recorded over a second after it ended |
| `TestPackingKeepsEveryField` takes arbiters with two empty lists for none. It failed when it drew those | As strict: it does so for members already |
| `FuzzScripts` and `TestARecordThatGrewUnreadIsReadWholeAndThenBecomesRows` | Put back to 10 rounds and 200 KiB. They had been cut to 4 and 70 without a word, and pass at the full size. Nobody else read this |

After `7d0ed973`, each by someone who had not written it, and by reading unless it says otherwise:

| Check | Verdict |
|---|---|
| The drill `moment` [keeps nodes reporting while it stages](bugs/drill_moment_misses_its_staging.md) | As strict |
| `picket-lab scale` has its earlier probes, victims and limit again, and demands every removal | Stricter. Nodes still run under `nice`, which stands in for the managers' own machines |
| `TestNeitherOfTwoHistoriesTakesWrites` stages its fork with folders that do not show as copies | As strict, in its last form too, which writes `origin.json` where it had deleted that |
| The known bugs' scripts of damage, of the managers' fork and of their roll back stage only what is left | The same verdicts. The mended cases of damage have only tests in one process |
| `TestQueuedClaimsWaitForARefundTogether`, which had required its bug | Found weaker. It now checks every outcome, as that tester asked |
| The record's checker allows 2 s between chains' times in runs with wrong clocks | **Less strict, and wider than needed.** It covers the whole of such a run. A delay beyond it is planted, and caught |
| The new test of memory | **Too weak.** It was run with the spooler off, and passed. Its wait for closed clients to go was also raised from two minutes to ten |
| Mended bugs' scripts left `test/known`, where no verdict failed anything | **Several Go tests cover less:** those of slow readers, of three bugs of the feed, and of go-redis at a planned stop use no real processes |
| The mutant `W6` breaks both of the horizon's guards, since either alone now holds; the mutants' seeds; the simulator's `relapse.go` and `manager.go`; `test/ci`; `restoreAWaitingSale` | As strict |
| The import's test of moved slots | Stricter |
| `test/lost_move_test.go` | **It would have missed a lost key** |
| `TestNodeRedisToursEveryKeyOrFailsWhenAMasterStops`, for a script | As strict for its bug: its steps failed `07516e4a` in five runs of five. The script's kill, merge and valkey-glide have no test with a real library, and any error passes |

After `e1856781`, each by a tester who had not written it, and by reading unless it says otherwise:

| Check | Verdict |
|---|---|
| `test/memory_test.go` | Stricter: the plain program, the true limit, and two minutes again. Its new test fails with the spooler off. These loads no longer run under the race detector |
| `test/lost_move_test.go`; the 4,096 waiting claims; the test of an `EXEC`'s limits; the tests of fast IDs, of overdue reads and of a call's wait | Stricter |
| `internal/protocol/chain/testdata/expiry` and the simulator's `glance`, which meet the refusal of overdue reads | As strict. The simulator takes an outage from the replica itself, so it cannot see a member that fails to notice one |
| The drills' clerk, and four tests of `server`, take `EXECABORT` after a failed `WATCH` | As strict. The clerk does so only after its own `WATCH` has failed |
| Four tests of the import expect a refusal and `--same-source`, or no longer write amid a move | As strict on loss, and **weaker on availability,** as the import now is |
| `TestASlotsMoveThatWasTakenBackHidesNoKey`; the table of doubted slots | As strict or stricter. The first was seen to fail with its guard broken, but no longer tests a resumed scan |
| `TestABacklogOfLowerSlotsHoldsNoPage`, `gate_test.go`, the couriers' fake replica, the helper of `returning_target_test.go` | As strict. Only their set-up changed |
| A tester's script of a lost merge asserted that the source's restore succeeds, which is now refused | A copy that follows the refusal is as strict, and was run. `TestALostMergeIsNotCalledOffIfTheArchiveHasItsEnd` is weaker: its write is in a cut |
| Mended bugs' scripts left `test/known` | **Several Go tests cover less,** as they use no real processes: those of the silent reply, of many callers, of deleted members, of fast IDs, of `OUTCOME` after a restore, of a new reader of the feed, and of abandoned folders |

### Older checks that stay looser

Nothing was done about these after `07516e4a`. The tables above have each one's account.

- `TestDisksThatDifferFourfoldFillTogether` does not go by `df`, and `TestGrowthCopiesLittleMoreThanTheNewNodesHold` allows 1.25 for 1.15.
- The simulator gives leases without pairs a fifth of the seeds, and plays couriers' long waits less.
- The `regions` drill times writes of its own, and the cause of one failure of `greedy` was never shown.

### The test of runaway scripts

[It timed the race detector, and is now two tests](bugs/runaway_scripts_test_times_the_detector.md). Second readers found them **not quite as strict;** that file has what they would miss.

## After `a864a0e2`

| Check | Change | Second reader |
|---|---|---|
| The moment drill | [Stages an outage again](bugs/moment_planner_moves_as_outage_begins.md) if the planner evened chains out as it began | Accepted; that file has what it newly excuses |
| The tests of runaway scripts | [Have the old limits again](bugs/runaway_scripts_test_times_the_detector.md), less the time that the head waited for a core | As strict on quiet cores, and not on busy ones |
| `TestAnOpenSlotThatAReadMeetsBreaksTheProof` | Gone with its function. Two long tests on real Redis take its place | Stricter; they caught three of three mutants |
| `TestM11AFullDiskNeitherEndsNorRenewsTheDoubtOfAnAbandonedFolder` | Vouches by the manager's own path | As strict |
| `test/known/otter_second_reset_hides_move.py` | Sends traffic after the reset, to show what the narrowing leaves | None; it is expected to fail |

## After `e1856781`

Each verdict is that of a reader who did not write the change. "Outside" scripts were written to show a bug of that release, and are not in this repository.
A row that says "mine" or "no second reader" is that reader's own change.

### Formats, limits at home and the queue

| Check | Change | Second reader |
|---|---|---|
| Planner stories `absence`, `balance`, `recovery`, `slow` | New outputs, with cells | As strict: same steps, exact outputs, and each still shows what its comment says. In `balance` the survivors hold 25-28 replicas, not 26-27, since a repair stays in its cell |
| `TestAClusterWithoutCellsDriftsIntoThem` | Its first layout is made by hand | As strict: same precondition (no cells, 25 peers) and same bound |
| The chain's harness | Delivers probes | Stricter: they meet the holds of entries. No story's output changed |
| `TestFillLosesToApply`, `TestANewKeyIsNeverTakenForAbsent`, `TestAWriteBackHoldsFewOfTheRecordsThatItReads`, `TestPowerCutAmidASplitWriteBack` | Staged with keys that must be read | As strict: six hand-made faults were each caught, three times of three |
| `TestBundledIDsAgainstModel` | Lost its step from format 8 | **Was weaker:** it no longer began with rows, and its peer could bundle. Mended; my mend has had no second reader |
| `TestAnOlderClusterIsToldTheStepToTake` | From format 9, not 7 | **Was weaker:** it hid that a manager of format 8 or older named no step. It now asks one, and wants `e1856781` named. Seen to fail |
| `TestTheFeedShowsEvidenceOnlyToAUserWhoMayReadIt` | The expected page is made by a replacement | As strict: it fails if nothing was replaced |
| Refusals in `internal/server`, `TestReleasedProgramsBuyOnceThroughARoll`, the client's retries | One word only | As strict for format 10, and the last now buys after the upgrade too |
| `TestRequestIDsOutlastARollBackAndAnUpgrade`, `TestDataOfFormat*`, `TestRollFromTheLastRelease`, the tests of old commands and backups | Roll with `e1856781`; old releases still write the data | As strict; format 10's data is new. Read, not run by me |
| `TestALeaderboardIsRestoredFromAnArchive` | Lost its refusals at format 8 | As strict: `TestACommandOfTheLastRelease...` has the refusal of too new a backup |
| Manager's encoding, `memory_test`, `relayout_test`, the peers' frames and views | Lost their halves for formats 8 and 9 | As strict: plain JSON and protobuf frames are still read. Rebuilds from real nodes of formats 8 and 9 rose to 10 |
| Deleted: every `...WaitForTheUpgrade`, `since_test.go`, `TestRollFromFormat9`, `TestNoPromiseStandsBelowFormatNine`, `TestNoSumsAreOnFileWhileARollbackIsPossible`, `TestACommandThatKnowsNoMoves...` and the like | Deleted | Each tested only a dropped gate. With `since_test.go` goes the one guard that a new command names its format; CONTRIBUTING.md now says it in words |
| CI's jobs | Queue rebuilt | Both `-list`s compared at 2ae8ff31. All are there but known/*, a renamed package, eight tests renamed or deleted above, and two that "Restore all lost chains" deleted (`TestAPartInAnotherLostChainMayHaveBeenPaid`, `TestAChainThatOpensMeanwhileListsNoNewTransfer`; not judged here). Seeds 0 to 95,999 each once. Drills, audit, lints and mutants have the same arguments |
| `movemodel`, `sim/lanes`, `lineage`, `timeofday` | No race detector | As strict: only `lineage` starts goroutines, as its test's own workers, and that package has no variables |
| `overload`, `greedy`, `hot-key` | 16 cores, not 32, with seeds on the rest | Same loads and limits. Not weaker, though a busy neighbour is new. Read, not run |
| Clockless packages | Timeout of 2 h, not 30 min | No assertion changes; a hang is told later |
| The store's cold tests | A disk that cannot crash | As strict: those that crash keep the old one |
| `.ci/lint-scripts`, the queue's own tests | More files; shared cores | Stricter. The queue's tests assert the new rules; I read their assertions only |
| `TRYAGAIN` in `lab/history`, the drills' `retryable`, the audit, `pauseChain` | Mine: no longer accepted | Stricter; no second reader yet |

### The import, exports and a tag's restore

| Check | Change | Second reader |
|---|---|---|
| Outside: movein_item51, movein_second_redis --tunnel, movein_k2_field_deadline_undone, movein_empty_key_name | They wait for `safe` with no fence | Outdated. A copy that fences first holds in all four. The project's tests are as strict |
| Outside: movein_spent_items_come_back | A broken connection ends the run | Outdated. A copy that runs the import again at each break holds. TestAListedKeyThatAClientEmptiesStaysEmpty is as strict |
| Outside: movein_safe_after_given_replica_detaches (both) | A replica as `--from` is refused | Outdated by the refusal, which TestAReplicaIsNotFollowed checks |
| known otter, vesper, movein_k14 | Deleted | As strict: TestASecondReset..., TestASourceThatMayEvictIsRefused, TestOnlyAFence... |
| known weir, sluice | They wait for `following`, and fence at the end; weir lost `--no-eval` | The same limits. `--no-eval` is now a refusal, tested in test/import_rights_test.go. Both still fail, and weir's control holds. Sluice's control failed twice on saturated cores (the last look ran out of time), and holds on quiet ones, as e1856781's does |
| The importer's tests of proofs, silence and a follower without scripts | Deleted with their subject | Right. Of 15 guards that were broken by hand, the tests missed two, and caught the look through the user's address only by timing out. TestAFenceThatIsLiftedDuringARoundIsNotSafe, TestASplitJustBeforeATagsRestoreEmptiesNoSavedKey and TestAnAddressThatLeadsElsewhereEndsTheRun now catch those |
| The importer's tests of unseen and nested replicas | Deleted; the fence takes their place | As strict only if the fence goes through the clients' address. docs/run/import.md now fences other servers only after `safe` |
| The importer tests' `reach` and `follow` | They fence, and agree to a list | As strict: the tests of consent withhold it, and fail without the question or the copy |
| backup/moves_test.go | Exact totals, and no wallet above the restore's | Was weaker. It again checks each wallet exactly |
| backup/lines_test.go, command/payees_test.go, test/record/tools.go | They count `PENDING` lines | As strict (the record's was only read) |
| importer's `expectEnd` (mine) | It also wants no stale reason in the last status | Stricter; no second reader |

### Libraries and tenants

| Check | Change | Second reader |
|---|---|---|
| Outside: open_glide_watch_loses_update (and --split); known/bobbin_glide_watch_loses_updates | Outdated by the refusal (no verdict, also with --control). Now TestStockClientsUseMultiWatchAndStreams "gets no WATCH", and TestALibraryThatCanLoseAWatchGetsNone | As strict: the real glide is refused, and so is its EXEC. With glide off the list, the in-process test fails |
| That test's ioredis case | Asserts the refusal and the aborted EXEC | As strict for what is still allowed |
| Outside: redis_write_passes_moved; known/callers_k13 | The first is outdated (no verdict); the outside callers_k13 holds, also with --control. Now TestANodeThatStaysForwardsAndNeverSaysMoved and TestAMovedSlotStaysMovedToTheSameNode | Stricter. The first fails if a node that stays says MOVED |
| Six tests of hints | moved_test.go | As strict, but for one gap: nothing tested a client whose map is older than the former heads, and that was broken. Added TestAStoppingNodeWarnsAClientWhoseMapIsOlderThanTheFormerHeads |
| TestAMovedWatchDoomsOnlyATransactionOfItsSlot | Its EXEC now aborts for a MOVED, and not for the lost WATCH | Weaker alone: it passes without the lost-WATCH rule. TestAFailedWatchAbortsOnlyWhatMayRestOnIt and TestWatch fail without the slots' record, so the rule is still held |
| Simulator: P4 | Five mutants for four, and two excuses gone | Stricter. Every P4 mutant was run again, and is caught |
| Outside: tenants_scan_shows_others_keys, tenants_k25_refusal_shows_value | Outdated by refusals (no verdict) | As strict. Both hold in copies with rules of today's form (`+scan +picket\|scan`; `~{t1:*`), the second for OUTCOME and the feed alike |
| known/apps_tenant_feed_lacks_erasure, tenants_scan_counts_others_keys | Two tests in acl_test.go; TestATenantIsToldOfAnErasureOfSeveralCalls | As strict. The first script's story holds on real processes with `~{t1:*` |
| Tenants' rules in both tenants_test.go and test/record/run.py | Scans by name, and patterns that name their tags | As strict. The record's tenant sends no KEYS |
| TestANodeThatHasLostItsFolder... | TestANodeScansEveryChainUnlessItsFolderHasServedAtItsAddress | Stricter: three cases for one. A fourth is added, for a copied folder |
| TestNodeRedisIsToldOf...: a second scan at the first one's cursor | Gets the error | Sound, but it hid that any two scans side by side failed with no change of heads. Added TestNodeRedisScansThatShareACursorKeepTheirRecord |
| TestTransactionsAgainstRedis | For the first DISCARD after an EXEC, it expects OK in place of Redis's error. Same seed and requests | |

### Lost chains and backups

| Check | Change | Second reader |
|---|---|---|
| known `relic_sale_refused_after_two_losses` | `TestASaleStaysDoneThoughItsRestoredSellerLacksTheGoods`, with and without `--partial` | As strict. The script's two commands are now refused, which `TestNoChainIsRestoredAheadOfOneThatMayComeBack` holds |
| known `rust_backup_in_merge_has_erased` | `TestNoBackupBeginsAmidAStalledMerge` | As strict for a plain backup. Nothing tried `--partial`, which leaked: now refused, and in the split's test below |
| known `thorn_started_over_feed_deletes_live_keys` | `TestTheFeedOfARestoreThatStartedOverHasNothingOfTheFirstRun` | Same cause, simpler staging. The script, with `--partial` on its first run, holds |
| Outside: `backup_many_transfers_block_restore` | Outdated: it names one of several lost chains | Agreed. `TestALostChainsLaterTransfersTakeManyChunks` is unchanged. A copy that names every lost chain holds, with all 140,000 transfers listed |
| Outside: `backup_two_interrupted_chains_wait_on_each_other` | Outdated. `TestTwoInterruptedChainsBothCarryOn` | As strict: both are sealed, and carry on with no `--partial`. Real kills before and between the openings held too |
| `command/fastids_test.go` | Deleted. `TestAFastIDPaysOnceThoughTheFeedThatHadItHasRunOut`, `TestABlindSpotRefusesOnly...` | Stricter: a fast ID, other steps and another payee are all refused |
| `TestASnapshotWithReleasedRowsIsNotCarriedOn` | Deleted with its code | Sound by reading: a backup now waits for the move's end, and that step makes `carryOn` take a new snapshot. No test of its own |
| `TestAChainThatDidNotWaitForAnotherPaysNoTransferTwice` | `TestNoChainIsRestoredAheadOfOneThatMayComeBack` | Stricter: the mode is refused |
| `waiting_test.go` and the other tests of two lost chains | Restaged for one command | As strict. Only the assertions of waiting, and of a second survey, went with their code |
| `TestABlindSpotRefusesOnly...`, `TestChainsThatAreLostTogether...`, `TestATransferThatLeftNoTrace...` | More must be refused | Stricter. Another home still has to pass, and so does everything after `trust-ids` |
| `TestAPartInAnotherLostChainMayHaveBeenPaid` | `...IsUnpaid` | As strict, with `TestAPartInAnotherChainMayHaveBeenPaidIfTheListIsIncomplete`, which does cover `Unsure` |
| `TestAGiftFromAnotherLostChainRevivesNoErasedPlayer` | No "erasure" line | Was weaker. `TestAGiftFromAMergesOtherChainRevivesNoErasedPlayer` now holds that line, and its advice |
| `TestABackupOfASplitThatNoManagerEnds...` | A refusal, then a clean backup | As strict on erasure. The tester has since added `--partial` to the refused command (**that edit has no second reader**) |
| `TestATargetThatReturnsAfterItsMoveWasCalledOff...` | The tester added two writes, and a case with a damaged log | **No second reader.** The assertions are unchanged |

### Notices, empty folders and the drills

| Check | Change | Second reader |
|---|---|---|
| `moment`, staging | Withholds only maps | As strict. The claims are unchanged; CI's run had 242, 254 and 243 chains half told. No act loses the majority between a notice and its view; tried by hand under load, and it held |
| `partition`, `cutInTwo` | Minority of (n-1)/2 | The same 3 of 7 at the drill's size. An even split now waits by design, and no drill plays it |
| `survivor`, `flipped-bits`, `catch-up`, `clock` | Declare four of five lost | As strict for lost writes. They no longer show an automatic takeover, which the product has dropped at that size. `takeover` and the auditor still do; four of nine held by hand under load |
| `node-disk` | Gave up the empty folder after the good disk was back | Was weaker: the wait for the empty folder could hide a chain that did without the good disk. Now given up as soon as it is awaited |
| `chaos`, `feed`, the auditor's mend | Declare a wiped disk lost when status waits for it | As strict for data; `chaos` counts the wait within its 10 s. They take status's word that a folder is empty |
| Drill mutant V7 | Breaks the bar and the notice | Shows that the claim can fail, and no longer the bar's count alone, which the simulator's mutant has. Read, not run |
| `TestFollowersRestartAfterThreeNodesDie` | `node lost` before the restart | Was weaker: lost witnesses do not count, which hid its bug. The managers must now commit before that word |
| `TestSpareReplacesALostNode`, `TestOneBadBitOnEachNode`, `TestAScrubMendsColdData`, `TestReplicasChangeBothWays`, `TestCopiesAndAnEmptyFolder...`, three planner tests, stories `bootstrap` and `takeover` | `node lost` | As strict for their subjects |
| `TestManagersThatAreRolledBackForkNoChain` | Replaces four tests of copied managers | As strict: it stages a real forgotten removal. With M11 broken by hand, two of its three cases fail; the bar holds the third. Two silent members beside copied managers now go on by design |
| `TestAStoppedChainWaitsForTheDiskOfAnEmptyFolder` | Replaces `known_returning_disk_cut` | As strict. Fails with the rule broken |
| `TestTheMomentAtFullSize` | Commits notices first | As strict; it now counts true views only |
| Simulator's operator; regions story seats every node | New | As strict, given the new limit: it declares only the truly dead, within the same 10 s |
| Mutant "L5 need a manager" | Deleted, though views of format 10 still use the line | `chain/testdata/arbiters` fails without the line |
| Sick-node drills, "no healthy member is removed" | Excused after a probed stall of half a lease | The same with no such stall; weaker with one, by design. It also excused removals as slow or losing packets. Now only silence is excused |
| "The sick node stays out" | Names only the sick node | As strict with no stall, since any other removal fails. After an excused removal nothing checks that the healthy node returns; the simulator excuses none |
| Limits that grow with noise | `inTime`, `waitOut` | Identical without `--noise`. The host's stalls lengthen no limit |
| `moment` no longer retries | Waits for `even`; no chain is exempt | Stricter |

### The feed and the time

| Check | Change | Second reader |
|---|---|---|
| `TestFollowAgainstAModel` | Demands each key's very next write; 400 pasts | Stricter on gaps, but it had lost any bound on what a reader skips in 6 pasts of 7. It now demands every write since each chain's last departure, and since the start. Four faults put in by hand fail it or its neighbours |
| client/feedorder_test.go, feednewest_test.go | Deleted with the holds; feedstart_test.go | As strict for what remains, except that ignoring the `+n` bound failed none of the model and start tests. Added `TestOldestCursorsDoNotSlidePastALaterWrite`, which fails then |
| `TestAnUnrelatedChainThatIsDownHoldsNoPage` | Deleted | Weaker by design: a new reader waits for every chain. promises.md says so |
| `followUntil`'s two tests, `TestARestoredHeirsFeedWaitsForItsSource` | Start from saved cursors | As strict for saved cursors, which are now all that wait |
| `TestARestoredChainsFeedFollowsNoOlderChangeOf...` | Only "100", and `FELLOFF` beside an old cursor | As strict: exact on both |
| store/feed's linger test | A freeze and a release linger too | As strict; follows the design |
| timeofday's tests; the manager's `TestEveryJumpAsksTheOperator` | Demand the doubt where a jump was believed | Stricter. The minority test's outage went from 90 to 10 minutes, so that case now needs the operator, by design. The test of exactly an hour has no subject left |
| Stories `expiry` and `doubt`, `TestALongJumpAhead...`, `TestADoubtHoldsUpNoPlainTransfer` | `UNAVAILABLE` where a key was shown | As strict: a key that had been deleted would give nil |
| Simulator's `NotOverdue` | Replaces `NotStranded` | Stricter: refused if and only if due, at all times |
| Simulator's `checkRentalsEnd` | Skipped in a start's doubt, now after `restartAll` too | Weaker by design, since the stored time lacks the outage. It runs again once the clocks are right |
| `clocks_former_member_deletes_rentals`, `_keeps_alarm`, `_renews_doubt --step` | No verdict: they wait for a jump to be believed | Outdated. My copies with `picket clock accept` held (the first also needs `picket node lost`). In the project: the chain's story "a former member keeps no time", and the simulator's story of time |
| `design_feed_resume_deadlocks` | No verdict: no cursors are saved while a chain is paused | Outdated. My copy from saved cursors held. In the project: the model test's restarts amid moves |

### Reused chain IDs, and two checks that CI failed

| Check | Change | Second reader |
|---|---|---|
| `atlas_reused_id_dispossesses_sound_chain` | Replaced by `TestADiskThatReturnsWithAReusedChainIDHarmsNoChain` | Agreed. The reuse is now allowed, and the test checks both chains' keys. It brings back a disk with the namesake alone. A whole disk is in the new known script `atlas_forgotten_disk_cannot_be_rebuilt_from` |
| The moment drill, "every node serves scans of every chain" | A chain with a silent member is scanned with `MATCH` | The old claim was wrong: such a chain cannot delete an overdue rental, and no page may list one (E3). The new one passed on an empty page, so it was weaker than it had to be. The page must now list the shelf's key. A chain below `min-replicas` cannot commit either, and is scanned in the same way |
| `TestATenantFollowsItsRedis` | The follower's tenant names its tags, and a tenant with no feed does a plain import | Agreed, since the feed now needs such patterns. Added: a follower with no feed says why it waits. The test also fails at once on "access denied", which its check for `NOPERM` missed |

### Changed last

| Check | Change | Second reader |
|---|---|---|
| `TestTransactionsAgainstRedis` | Expects `OK` for one `DISCARD` after an `EXEC` | As strict: the same seed and requests, and a second `DISCARD` is still compared with Redis |
| The mutant "C8 count members that were removed later" | No longer caught in about 8,000 seeds, since takeovers need most witnesses. A story now stages its case | It only adds a check. All 375 of its seeds pass, and 257 fail with the mutant |
| The import's mishap "a dropped slot" | Waits for Redis's claims to arrive before it hands the slot back. On Redis alone, the old staging left two masters naming each other in 15 of 767 trials, and the new in 0 of 766 | As strict, with a check that the slot is served again, which was added |
| The moment's scan must list the shelf's key; `node-disk`, the stall's excuse and `TestFollowersRestartAfterThreeNodesDie`, as tightened | See above | Each is stricter than before that. The last no longer restarts followers while shrunken chains take writes |
| `TestATestBooksCoresByItsUse` | A light test books two cores, not one and a half | None. Tests share less |

## With stars, stepping aside and the short path

Each part's tester read its author's changes. `node/rounds_test.go` stays looser by design, and a new test of the beat allows 5.8% where its older neighbour allows 5%.

| Check | Change | Second reader |
|---|---|---|
| The simulator's "a proven member never cuts its log" | After a star it may cut what has not committed. No replica may cut without a conflict | As strict as the new V4 allows. Two seeds of seven keep the old check |
| The search for a mutant's seed | 2,000 seeds of the same stories come before the same 30,000 | As strict: the seed must still pass with no rule broken |
| `TestD4TheMapTells...` | Runs a second after it raises the format | As strict: no assertion changed |
| Mutants of W3, R2, R3 and R6 | Rewritten for `flow` and `question` | Each breaks what the old one did (read side by side) |
| `loseAWriteInFlight` | Freezes all sound members, or cuts the head off | As strict: the same disks hold the write, the assertions are the same, and the freeze and the cut are both awaited |
| The model of `TestEveryChain` | Feeds in a star as well as a line: 12,132 states, from 8,879. Up to 3 more minutes of an idle core | None. It only adds states |
| Mutant "R5 fail replies on leaving" | Gone, since A5 reverses the rule | Rightly gone, but its replacements had a gap. Of 7 breaks by hand, scenarios caught 5. A kept reply's wait for the stored opening (W5†) now has a scenario, seen to fail. Giving up at a recovery (`a.Recovering`) still has none; the deadline gives the same answer later |
| Invariant "only a member owes replies or admits reads" | Its first half went | It said nothing of one that has left. Added: it has no undone replies, and owes none while its log is replaced |
| Drill `stall` (new) | Three victims take turns, and not nine. Limits and claims are the same | As strict: the claims are the same, and it plays one sick node, as it says. "Within a lease" is still a time, but needs only one stall of 12. CI's host met it in 3 of 3. With nine victims the drill's own stalls could raise the limit to 4 s |
| Drill `late` (new) | Also claims that at least one victim left on its own word | Stricter: M6 alone could pass it before. The 3 s is the aim that every outage drill has, and is kept |
| `cluster.Process.Kill` | Signals the process group, so the watcher dies too | As strict: every older test and drill still meets a death with no proof, and waits out the lease. `TestOnlyACrashIsProvenAndThatUnderTLS` fails if a proof comes |
| `TestTheSlowLogBlamesOnlyTheSlowRequest` | Four arguments for three, and it checks the remark | As strict: every earlier expectation stays |
| `TestTheSlowLogCutsALongArgument` | Four arguments for three | As strict: the cut is checked as before |
| `expect` in `internal/sys/exit` (new) | Passes over a repeat of the last word, where it passed over only the first word | As strict: a word may be sent twice by design, and a proof is never passed over |
| `TestTheBeatIsKeptOnlyWhileItSlowsNobody` | Moved to `pace`; callers who wait were allowed 12% on the beat, not 5% | Looser. The product is mended, and the bound is 5% again |
| `node/rounds_test.go` | Rewritten around a real loop; a message may wait two thirds of a round | Had lost its count of sends and its disk that stalls for 0.5 s. Both are back, and links that never hold now fail it. By design one wait may be 3.1 ms (was 2.5), and a round may have more sends (8 in the test, was 3) |
| `TestOnlyACallerWhoWaitsIsServedAtOnce` | Replaced `TestAClientIsPatientOnlyWhileItKeepsSendingAhead` | Had lost two clients: one that always sends ahead, and one that seldom does after it. Both are back, so it is as strict |
| `TestOnlyTheFlowOfWritesIsHeldBack` | Marks are held in place of commits | As strict, and also checks that a commit is not held |
| `TestNothingIsStrandedBetweenBeats` | Its beat ended by itself within a second | Looser: it passed with a loop that never reads patient sockets. It now keeps the beat on, and fails for that loop |
| `TestEachCallWakesOneHelperThatRests`, the governor's and the queues' tests | New fields and times | As strict |
| The client of `internal/server`'s tests | Sends plain requests as arrays, not inline | As strict. The short tests pass both ways, and the arrays cover every statement that inline did. The tests of HTTP and of protocol errors still send raw bytes |
| `gather_test.go`, now `batch_test.go` | Renamed, with two more tests | As strict: no line was removed |
| `TestAPackedKeyIsListedAsItIsFieldByField` | The bytes before a listing end in a line break | As strict: each caller writes the listing's header first |
| `store/glance_test.go`, `cache/cache_test.go` | Call sites | As strict |
| `TestAnExportIsOfOneInstantThoughAWriteOvertakesIt` | New | Its mend holds on real processes: 9 of 1,834 exports were torn without it, and none of 19,000 with it |
| `TestARemovedUserBeginsNoRequestAndStaysListed` | Also sends a `GET`, which must be refused | None. It only adds a request |
| store/model_test.go `Check` | Probes an `Underlay` as well as a `Reading` | Stricter |
| store/bench_test.go `BenchmarkCold` | Fetches ahead in groups of 15 | It asserts nothing. Its figures do not compare with earlier ones |
| pipeline/call_test.go | Follows new field names | As strict: the same steps and assertions |
| The simulator's and chain's hosts | Answer `Underlay` with `State` | They check what they did, but not the head's new reader. `TestConcurrentUse` now does, and fails under two breaks by hand |
| `TestAgainstModel` | Runs on a disk that counts hard links, and shares segments in half of its runs | As strict. No assertion went, and the other half runs as before |
| `TestASparesZerosAreSpreadOutButHoldUpNoWrite` | Opens its log through a helper | As strict: the same options and assertions. That helper was then split in two, which changes no option |
| The tests of sharing | Nine added: `wal/reuse_test.go`, `wal/share_test.go`, `sharing_test.go` | 13 of 27 faults made by hand passed before. One does now, a needless check of sizes in `Locate` |
| `TestBundledIDsAgainstModel` | Went to format 11 on the way, with two more kinds of step | Was less strict: no run kept its bundles in tables throughout. Each seed now runs twice, once with exactly the old sequence. As strict |
| `picket bench --read-from near` sends `PICKET CLUSTER` (`TestALeavingNodeSendsItsClientsElsewhere`) | The node takes it for the Go client | As strict: no assertion changed, and it gets more `MOVED` and no wait for a map. Starved of CPU, the test fails with `INDOUBT` on 5061dc5b too |
| The server's fakes: `IsNewcomer`, `slowDisks`, `WatchDiskWaits` | Added | As strict: off unless a test sets them |
| `moment`: "those chains serve their reads, unless a write was under way" | A repeat that ended `INDOUBT` counts as such a write ([why](bugs/moment_overlooks_a_logged_repeat.md)) | As strict, by three readings: a head says `INDOUBT` only of an attempt that it logged, and each such repeat must now also meet the time for noticing |

## With the packages, the day's books and starved nodes

The last column is the author's own account, unless it names a second reader.
A longer wait in `awaitEven`, and more cores for `TestALeavingNodeSendsItsClientsElsewhere`, were both taken back at the second reading.

| Check | Change | Strictness |
|---|---|---|
| `TestAgainstModel` | Its disk now lists a name once ([why](bugs/model_disk_lists_a_name_twice.md)). It also draws 1 or 64 open blob files | No step, check, limit or seed changed for the mend. The failure was the test's own. Second reader, of the mend: as strict |
| A lane that withholds maps (`lab/fault/terms.go`, for `moment`) | Passes news of a later term | Second reader: as strict. It passes only a term, never a map or a confirmation, and `TestDrillsCatchBrokenLeases` still catches all five |
| Drills `alike` and `late` | `alike` ends with busy cores, and `late` with a starved node | Second reader: stricter. The earlier parts run as before. `late` only reports how the starved node was judged |
| `TestExamplesEndWhenNodesDie` | With no node left, `buy.ts` must say `Unavailable`, and not `InDoubt`, since the package knows that it sent nothing. The Python story calls the package's `Store` | Second reader: as strict. The program must still end, and its output must now begin with the one right error, where before it had only to contain one |
| `buy.py` and `buy.ts` | Left `.ci/unlinted` | Stricter |
| `TestScenarios/transfer` | A transfer with no give was an error, and is now allowed. The line checks that one with no away key is refused | Second reader: as strict |
| `eval_test.go`, a script as a transfer's step | Was refused, and is now allowed away. The line checks that one on a home key is refused | Second reader: as strict |
| The simulator's trades and gifts | On a third of the seeds, two thirds of them do the same with no give, or by a script | Second reader: as strict, by reading. The checks are unchanged. `M5 outnumber every earlier view` is now caught by seed 2579, not 1555. The other 96 mutants whose seeds are affected keep them |
| The simulator's lanes | In one story of eight, clients set deadlines | No other catching seed of P1 to P4 is among those |
| `TestTheFeedShowsEachUseOfAnIDOnce` | Compared whole structs, which now also hold the receipt | It compares the same two fields by name. Second reader: as strict |
| `awaitTraffic` in test/ | Three functions took the first line of `picket bench`'s standard error for the start of traffic. They now pass over the estimate before it | `TestBenchThroughKills` failed once before that, for this reason. Second reader: as strict. They skip only that line |
| `strain_patches_of_saves_fail_writes.py` | Became `TestAPatchIsChargedForItsWholeValue` | Its bug is mended. Second reader: narrower. The test bounds the patches under way at a fake chain, and puts no load on real nodes |
| `batch_test.go`, `window_test.go` | The blind replica misses every `Peek` too, so that `MGET` is compared with the general path | Second reader: as strict |
| `TestABackupOfFormat8PaysNoTransferTwiceAfterASplit` | Waited for status to be well after a partial restore, which a blind spot now prevents | It waits until the blind spot is the only problem, keeps its checks, and then wants all to be well after `picket chain trust-ids`. Second reader, by reading: stricter |
| Two new tests of handshakes | Build their `handshakes` with new fields | The same assertions. Second reader: as strict |
| `TestOnlyTheFlowOfWritesIsHeldBack`, `rounds_test.go` | Follow a rename, `Hold` to `SetPace` | Second reader: as strict |
| `TestAnErasureShowsOnlyItsOwnRequestInTheFeed`, `TestSettingsChangeAndANodeIsForgotten`, `TestBackupToS3`, `TestAnArchiveThatHasMissedAMergeGoesOnFromANewSnapshot`, `TestTryReadLeavesTheDiskAlone`, `TestTheSharesOfFilesLeaveSomeOver` | More checks | Second reader, of the lines that were replaced: as strict or stricter |
| `TestTheFeedReloadsItsAuthority` | Counted `"first"`, which a line now has twice, as its key and its tag. It counts `["SET","first",` | Second reader, who ran it: as strict. A line that is repeated or missing still fails it |
| The tests that run the manual's examples | Unchanged, but the shorter manual has fewer examples: the guide lost its drop, `WATCH`, `XREAD BLOCK` and some repeats and reads | They send fewer commands |
| `TestALostCountOfKeysStopsNoWrite` | Waits 2 s while the damage lasts ([why](bugs/blind_spot_look_stops_damaged_node.md)) | Stricter, by the author's own account |

## With the last mends before the real size

| Check | Change | Second reader |
|---|---|---|
| `TestTheOtherChainsAreRescuedAmidAMergeWhoseSourceIsDown` | The rescue gives `--spare-rows`, and `--partial` alone must refuse | As strict: the same fault and assertion |
| Four tests of a transfer's failed script | Their errors are literals, since a computed one is no longer kept | As strict: the errors are still longer than the cut, and still have the word that must be hidden |
| `gauge_both_swaps_held.py` | Became `TestTheOlderSwapIsDoneThoughItsHomeFailsOver` | **Narrower:** it has no real nodes. It fails without the mend. 6,583 rings of swaps held on real processes, in runs that CI does not repeat |
| `TestTheRestoreOfALostSplitNamesTheWritesThatItLeavesOut`, which is new | Kills the manager only once the archive has a file of the new chain. It had failed when the archive was paused then | As strict in its faults and assertions. It no longer meets an archive that has not heard of the target, which is a known issue |
| `finishUnseen`, `carryAll`, `mendlog_test.go` | Follow their helpers' new shapes | No step changed. The last is the author's own account |
| `star_head_fills_its_link.py` | Floods every chain. Its old case is its `--control`, and the old control is gone | As strict: that case holds, and fails on `eba6c2f8`. CI has only unit tests and `TestSeedsWithFullLinks` |
| Two tests of a crowd's pace | Went with [the pace](cold-players.md#pacing-the-crowd-which-was-removed), which was never released | **Narrower:** no test shows that active players are protected from a crowd, and they are not |
| The story of stepping aside | Has 15 scenes, not 13. Four mutants of A1 patch rewritten lines, and "less work is no cure" is caught by seed 217, not 73 | All 351 mutants were caught in the tester's run |
| `TestAPeerNamesManyOfItsHolesInOneAnswer`, `TestALargeTableCostsOnlyItsOwnKeys` | Stop the clock that ends an answer ([why](bugs/count_of_questions_goes_by_the_clock.md)) | As strict in their counts: both fail if an answer has one key, and the first if it has one hole or fifty. **They no longer fail if answers are only slow.** A new test covers the cut by time |
| test/record, after a chain's restore | Follows status's remedy for a lost retired chain, and names all lost chains in one command | As strict, by reading: it wants the same clean status |
| test/record, when all nodes start on old disks | Runs `picket node lost` for the disks that it replaced | By reading: the same checks of data, and the same 40 s. **It no longer wants such a chain to resume by itself,** which the changelog lists as a break |
| test/record's checker | Passes over the transfers of `receipts.py`, which checks them itself | As strict, by reading |
