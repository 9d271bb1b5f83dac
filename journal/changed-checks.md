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
| `count.py` reloads its map after each `MOVED` | The same checks. It avoids a fault of redis-py 4, which `docs/growing.md` names |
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
