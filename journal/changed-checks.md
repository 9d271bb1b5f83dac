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
