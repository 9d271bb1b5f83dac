# After `e1856781`

That release's known losses and wrong answers had one shape: the code could not know a fact, and inferred it. Each was to end by recording the fact, or by refusing.
Every change below then had a tester who had not written it. [changed-checks](changed-checks.md#after-e1856781) has their verdicts on the tests.

| Cause | Now | What its tester found |
|---|---|---|
| The import guessed why a key had gone | [A run ends at any change of its source](import-runs.md) | Valkey 9's flush of one slot still deleted keys. A kill tore the saved copy. Both are mended |
| Exports and a tag's restore hid what they did | [Pending lines](export.md), and [named writes](undoing-a-player.md) | An encrypted backup's keys were saved in plain text. Mended |
| Libraries change connection unseen | [A refused `WATCH`, and one rule for `MOVED`](libraries.md) | phpredis overwrote wallets after a failed `EXEC`, in the release too. Two regressions of scans and stops. Mended |
| `OLDEST` was another moment in each chain | [One consistent start](feed-start.md) | Nothing, in 47 new readers |
| A wrong time became true by waiting | [Only the operator moves it](operator-moves-time.md) | Reads starved beside expiring fields. An upgrade amid a doubt deleted rentals. Mended |
| Restores opened ahead of a fact | [All lost chains in one command](lost-chains-together.md), and [no backup amid a move](backups-amid-moves.md) | In 15 of 40 runs, a list that called an undone half standing. A backup that never ended. Mended |
| Silence counted as consent | [Notices at the witnesses](notices.md) | Format 10 had become less safe than the release. Mended, but for a roll with the managers first |
| A rebuild could give a chain's ID out twice | [Views that count from the rebuild](chain-eras.md) | A forgotten disk that can no longer be rebuilt from. **Open** |
| A limit at a transfer's home | [It counts pending goods](limits-at-home.md) | It is slow beside a long outbox. **Open** |

So fixes again caused about half of the finds.

## The code did not shrink

The product has 112,775 lines of Go, against 112,569 before these changes and 110,646 in the release (counted without tests, the lab or generated code).
`importer` and `backup` were to lose 2,200 of their 15,400. With the node's side they have 15,628: the import lost 800, and restores and exports grew.
The design that would delete most, [evidence in the slot](lost-chains-together.md#evidence-in-the-slot-not-built), is not built. Blind spots and `trust-ids` stay.

## What users pay

- **An operator is needed more often:** when three nodes of five die at once, after a power cut in which a disk died, and after a stop of over 15 minutes.
- **Stock clients with an old map pay a hop.** After one restart, about 70% of go-redis's requests were forwarded for up to a minute, and rueidis's until it refreshed. A planner that moved fewer heads would save most of that.
- **Removing a silent member takes one more commit of the managers, and a sync at half of the witnesses.** That is free on one machine, and about a second between regions.
  A member that [steps aside](commit-and-aside.md) still runs, so it would need a notice too, unless its own hand-back is recorded in place of one. That has to be settled first.
- A chain that cannot commit refuses scans that would list an overdue key. A new reader of the feed waits for every chain. An export of a busy cluster has lines that an import refuses.

## The main job costs the same

`PLAYERS=300000 WARMUP=3s FOR=10s bench/measure many-players`, in turn on an otherwise idle machine of 32 cores. Every ledger was correct.

| | Operations per CPU second | Read p99, ms | Write p99, ms | Waits for the host, s |
|---|---|---|---|---|
| `e1856781` | 72,211; 79,515; 77,137 | 4.5; 4.3; 4.0 | 114; 86; 43 | 4.6; 4.3; 0.7 |
| `6dcd8073` | 71,696; 74,718; 78,328 | 4.3; 4.3; 3.5 | 38; 42; 19 | 4.3; 1.0; 0.7 |

The median is 3% lower, and within the release's range. Five of the six runs missed the writes' limit, beside slow bare syncs.

## What the whole runs found

Each change had passed its own tests. These came where two met.

| Failure | Cause | Mend |
|---|---|---|
| The moment drill: scans were refused in an outage | A page may no longer list an overdue key, and may not leave it out either, since a renewal may yet commit | The claim was outdated. On chains that cannot commit, the drill scans for its clean keys |
| A tenant's import was refused | It asked the feed which cluster it had reached, and such tenants had lost the feed | It takes the ID from its connection |
| A data race, in two runs of `TestChaos` | A notice came while a starting node loaded its history with no lock | The lock. The drill now prints a race's stacks, which had gone with its folder |
| In the next run, a test of the import timed out | Its staging could leave Redis's two masters naming each other, as trials on Redis alone showed. That this run met it is inferred | The staging waits for Redis's messages |
| One mutant of C8 went uncaught | Random faults no longer reach its case | A story stages it |

**Not explained:** one run of `TestChaos`, with the race detector on six cores at a load of about 200, took 57 s to resume writes after its first storm. No answer was wrong.
Its logs were not kept. The runs on cores of their own resumed within their limit.

## Untried leads

- The testers' own mends have had no further tester.
- The independent record has not been made again.
- 42 of the 81 pairs of a drill and a seed of [noise](noise.md) have not run, and two that did are open.
- The `regions` drill now resumes writes after up to 4.5 s, against an aim of 5.
- StackExchange.Redis, Jedis and Lettuce have not met the new rule for `MOVED`.
