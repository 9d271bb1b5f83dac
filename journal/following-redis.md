# Following a live Redis

**Problem.** [The import](import.md) read each key once, so the source's writers had to stop. At 80,000 keys a second, 300 million keys close the shop for an hour. A second run missed deletions.

**Decision.** `--follow` hears *which* keys change, through `CLIENT TRACKING ON BCAST`. It reads each on both sides, and writes the difference. [docs/run/import.md](../docs/run/import.md#following-a-live-redis) is its guide.

The proofs of a source, the quiet time and the roll call of replicas, which this entry tells of, have been [replaced](import-runs.md).

## How to hear of changes (reasoned; only the last was built)

| | For | Against |
|---|---|---|
| PSYNC | resumes after a short break; keeps MULTIs whole | managed services forbid it; it needs each release's RDB, and commands that Picket lacks |
| MONITOR | has the commands | also forbidden, costly, and silent on evictions |
| Keyspace notifications | in every release | they need a setting, which can be turned off unseen; FLUSHALL sends none |
| Scan again and again | needs nothing | the last scan is as long as the first, with the shop closed |
| **Tracking** | no setting and no administrator's command; covers evictions, expiry and flushes, since caches depend on it | Redis 6 or later; a break costs a whole pass |

## Why "safe" is true

- **Listening begins before the pass,** and its connections are never made anew. So each key is either read after its last change, or named again.
- **Two PINGs are the barrier.** Redis sends names at the end of a turn of its loop, so one PING that shares a turn with a write could be answered first.
- **Each verdict checks the layout afresh:** run IDs, slots, epochs, and the counts of MIGRATE and SWAPDB, which is not trusted to name its keys. A replica is never followed, since it cannot say how far behind it is.
- **A TXN of a killed run could arrive after the next run has compared its key.** So each TXN's ID is synced to a ledger before it is sent, and the next run spends that ID first.
- **A verdict is never repeated by a timer.** If a round is stuck, the line falls back to `following`, with a growing lag.
- **Expiry is not a write,** or a source with sessions would never be quiet. A change that nets to nothing is one, since it shows a live writer.

It assumes that a server which accepts tracking names every change. [Independent testing](#independent-testing) closed some other gaps.

## Whose key is it? (reasoned)

| | |
|---|---|
| Delete whatever Picket has and the source lacks | destroys another title's keys |
| A list of the names that were brought | a follower that is left running after the switch undoes purchases, and deletes them all when the old Redis is flushed |
| **That list, with a sum of each key's contents** | Chosen. It costs a read of Picket for each key, which also makes a second pass write nothing, and a large key take only its difference |

For the same reason `--dir` is tied to its source, by addresses and replication IDs. Pointed at a second Redis, it would have deleted all of the first one's keys.

## Names

`--rewrite` takes regular expressions, which cannot be inverted. So a first scan sorts all the new names on disk, and finds a collision before anything is written. Later the ledger finds it.

## Measured

Valkey 9.1, three Picket nodes, the follower and a random writer shared three cores. The writer used 17 kinds of command on 25,000 unevenly chosen names, fields' deadlines among them. The source's user had only the documented rights.
The follower was killed at its first `safe`, and every key, value and deadline was then compared by a script with none of its code.

| Source | Faults | Writes | `safe` too early | `safe` after the last write, with `--quiet-for 1s` | Keys that differ |
|---|---|---|---|---|---|
| Three masters with replicas | 10: kills of the follower, of its connections, of a master and of a node; a paused node; a failover; slots moved in both ways | 63,000 | never | 1.1 s | 0 of 13,078 |
| The same | 15 of the same | 91,000 | never | 1.4 s | 0 of 15,586 |
| One, evicting | 10: the same kills and pause, FLUSHALL, SWAPDB and a paused follower | 372,000 | never | 1.2 s | 250 of 4,874: see below |
| One, evicting until the writer stopped | 16 of the same | 411,000 | never | 1.2 s | 0 of 5,044 |

**The second row's comparison was unsound.** The source was still at its memory limit, and lost keys as the script read it: with no writer, it went from the 4,652 that were read to 4,614. The third run lifted the limit, and saw no eviction during the comparison.

One run each, with 500,000 strings of 100 bytes and one node, on those cores:

| | Seconds |
|---|---|
| A plain import | 9.9 |
| The follower's first pass, in 157 MB, with 16 MB of tables in its ledger | 17.3 |
| A later pass, with nothing to write | 12.0 |

I had expected a later pass to be several times quicker. It still reads both sides. No managed service was tried.

## Independent testing

Each of these was shown on real processes, and then mended.

| Fault | Fix |
|---|---|
| Killed amid a large key, the next run deleted a field that a client had added, and said `safe` | A half-written key was the follower's whatever it held. Each part now has its own sum |
| A client's field with a deadline was deleted with its key | Such fields have a second sum, which holds until a minute before the first deadline |
| `safe`, though a client had changed or deleted a key in Picket | It reads Picket's feed, and to its end before each `safe`. A key that only the feed names is listed and never written, or a follower with `--replace` that was left running would undo purchases at once |
| `safe` after SWAPDB with `CONFIG RESETSTAT` | A fall in the totals of commands or connections begins a new pass. A reset so soon after the last that both totals catch up is still missed |
| `safe` from an old master whose replica had been promoted | Replicas that have left are asked for their `master_replid2`. One that cannot be reached passes for dead, or a dead replica would stop the move for good |
| With the rules of the guide's tenants, it waited for ever on `NOPERM` for INFO | It no longer asks Picket for that |

An idle writer still cannot be told from one that has stopped.

These held afterwards:

- Kills amid a hash, a set, a sorted set and a stream of 40,000 members. With all four busy, the lag was about 4 s on crowded cores, and `safe` did not come early.
- The guide's steps for cutting over and going back, with its Python loader, into one Valkey and into a cluster of one node.
- TLS, two tenants' rules, a split while it followed, and a Picket of the last release. A key that the tenant may not write stalls it, with `NOPERM`.
- The faults of the table above: 0 of 13,143 keys differed with three masters, and 0 of 4,796 with an evicting source.

**The evicting source.** The first script was wrong, since its own reads evicted keys after the follower was dead. But its replacement was weaker: it lifted the limit before `safe`, so the follower never had to reach a verdict on a full source.
This run lifted it only after `safe` and the kill. There were 45,494 evictions before the comparison, and none during it.

## Four wrong results that had been left as limits

Each has a test in `internal/tools/importer/doubt_test.go`. The options are reasoned.

| Wrong result | Root | Fix |
|---|---|---|
| A client's deletion, or write to a field with a deadline, was undone from a minute before the key's first deadline | One sum stood for all such fields, and the follower guessed at Picket's clock | The ledger has each field's sum and deadline. What is missing counts as run out only if the key's chain says that its deadline has passed |
| The same, after a kill amid a write | The record of a pending TXN had no deadlines, and allowed the states both before and after it | It lists the fields of each TXN, once for the whole key. The TXN's outcome picks one state |
| `safe` after SWAPDB and `CONFIG RESETSTAT`, if the totals had caught up | Anybody's traffic raises them | A seal that no traffic raises: a random count of `LOLWUT`, with its microseconds |
| `safe` while a promoted replica was out of reach, or had never been seen | Silence passed for death | `incomplete`, until the replica or the user answers. A rise in `sync_full` that no new replica explains counts as an unseen one |

Rejected:

- `TIME` on a node is not the chain's time, so it would only have narrowed the minute. A TXN that is always refused asks the chain itself. It is sent only if something is missing *and* the two sides differ, so ordinary expiry costs nothing.
- `WATCH` notices a SWAPDB only for a key that exists, and needs more rights.
- Doubting every `sync_full` from before the first run would stop nearly every master that has ever had a replica restarted.

**What has no fix.** In each case two histories give the follower the same replies, and `safe` is right in one of them.

- An idle writer and a stopped one have both sent nothing.
- A dead replica and a promoted one that is cut off are both silent. That is why the user is asked.
- A master keeps no address of a replica that left before the first run, and knows nothing of a server that was started from its files. The same goes for an unseen replica whose count a restart or reset has wiped. So `--from` must be what the clients use.

## Independent testing of those fixes

| Fault | Fix |
|---|---|
| A collection's TXN required only its count of members, so a client's write between the read and the TXN could be lost. So could a change of a key's deadline | Each TXN requires every member that it overwrites or removes, and the first also the key's deadline. A key too large for that is cut down before it is deleted. Streams are trimmed by ID |
| A key or field that a client had deleted came back, if its deadline passed before the follower looked and the source had renewed it | The ledger keeps the feed's cursors across runs. A removal whose entry is earlier than the deadline is a client's |
| A source that forbids `LOLWUT` could not be followed | The seal is a count of failed `SCAN`s. Redis 6.0 counts no failures, and keeps `LOLWUT`; that was not run |

`WATCH` was rejected (reasoned): it takes a connection for each key under way, and a second read for each part. A script step needs format 9, and more rights.

Both of the cases that stayed open then are [mended](bugs/import_follow_undoes_a_write.md).

## Evidence in place of silence

**Problem.** Testing of `07516e4a` gave some twenty more cases (`bugs/movein_*`). The worst deleted every wallet. Each came from a guess that held if
nothing was seen: the same address meant the same data, a listed replica was loyal, an unchanged key had no writer, and a missing key had consented.

| Option (reasoned; only the last was built) | For | Against |
|---|---|---|
| Two marks that the operator writes through the clients' address, one before and one after the move | Least code. The second also proves which master the clients use | Every released procedure stops working. A mark survives a restart from an old file and a split, and can be evicted. A cluster needs one for each master, and slots move |
| The import plants the first mark | No new step | It needs the right to write, changes Redis, can itself evict a key, and has the same holes |
| Stop before a mass deletion | Simple | Any threshold loses the wallets below it, and overwrites are not deletions |
| An era in each key's record, so that only its own source may change it | It carries on with the other keys | A stranger's keys get mixed into the ledger, and the refusal comes only after a whole pass |
| **Ask Redis for the facts that it keeps already** | Read-only rights and the released steps still do | More code than two marks, and it trusts `INFO` |

| Question | Evidence | Without it |
|---|---|---|
| Is it the same source? | Each master is the same process, or was promoted from its stream at or past the last offset seen, with no eviction. Failing that, every brought key is there unchanged | Stop before any write. `--same-source` takes an ID of that very process, so a flag left in a script covers no later loss |
| Has the key gone? | The process, role and count of evictions are checked *after* the read | An error, never an absence |
| Is anybody writing? | The calls of write commands in `INFO commandstats` stand still | `following`; a plain import fails |
| Is it the only master? | Each server that has had the data says so itself, or has just acknowledged to its master | Wait, or `incomplete` |
| Is a replica whole? | It has reached the offset that its master gives | Refuse |
| Will this reply evict? | Four times `MEMORY USAGE` fits in the free memory | Ask for less, or refuse |
| Is Picket's key the source's? | It is read and compared | Exit code 3 |
| Did it run out in Picket? | The feed has been heard whole since the key was compared | List it |

`rdb_changes_since_last_save` was rejected as the count of writes, since each save resets it. The guess from keys remains only for `--other-writers`.

**Wrong guesses.** I took a shared replication ID for proof, as the old code did; a Redis that was split off has one too, so the offset must be compared.
I expected the check of the process on each page to guard deletions already, but a key that `TYPE` had called absent kept that answer when the check failed.

**Absence is no evidence.** Three later deletions (`bugs/cargo_*`) each took a missing trace for a clean history: no parent stream, no count of evictions, no demoted master.
Redis erases all three in ordinary use. So each now needs a fact: a count of the bytes taken as a replica, statistics that were never reset, or a look at the master before it had slots.
A lineage that has failed once is marked so in `--dir`, even if the cause was a wrong address. One presumption remains, since Redis keeps nothing that could replace it:
a process that had `noeviction` at the last look, and has since died or been reset with that policy, is taken to have had no other in between.

**A reversal.** Doubting the copies from before the first run was rejected above, since it would stop most masters. It is now doubted until a key is seen to change,
which a live shop shows at once. An idle master whose replica has left gives the same replies whether the clients stayed or went, so there the user is asked.
That includes the first move of `movein_second_redis_deletes_the_first`.

One run each, with 100,000 small strings and three nodes on four shared cores: 3.5 s from a source that never evicts, 4.2 s from one that may, and 4.1 s to
compare them all in a second run.

**A new tester then broke it** in eight ways (`bugs/carry_*`). Two came of evidence that was too weak: an offset saved after the copy, and a key that
differed only because it had not been copied yet. Five were sound moves that the new checks stopped. I had tested what each check refuses, and too little of what it must let through.

**The next tester** found three more ways in which a lost key passed for a deleted one (`bugs/crate_*`). The proof was about the masters of the last look, and the
question is about a key: *has every process that may have held it since then kept all that it had?* A new master, a receiver's heir and a replica's master had held
keys and were never asked. And `evicted_keys` answers only for the time since a reset. So a sighting now has slots and a time, and a count has its reset.

| Option (reasoned; only the last was built) | Against |
|---|---|
| Delete only a key whose deletion was heard | Redis names an evicted key just as it names a deleted one, and nothing is heard between two runs |
| Balance the keys that `MIGRATE` sent against those received | The sender counts calls and not keys, and an atomic migration counts neither |
| Prove every key after each move or reset | Under a writer, each sound reshard would end in `--same-source` |
| **Ask each holder, and prove by keys only the slots that one cannot answer for** | It trusts `uptime_in_seconds`, and this command's clock |

**A third tester** found the holder that was still not asked: the master that a failover had replaced (`bugs/ferry_*`). I had taken an heir's count for its
ancestor's too. Saving an eviction when it is seen misses those between two runs, and asking the ancestor misses one that is gone, so both are done. For one that is
gone, trusting it would follow more crashes, but an operator who fails over from a full master then turns it off. So only `noeviction` speaks for it.

**A second reversal.** No holder can answer for a moved slot, since a giver [drops what it has not sent](bugs/depot_one_migration_hides_dropped_slot.md) and counts nothing.
So the keys of every moved slot are now proved, and a reshard under a writer does end in `--same-source`.
That still guessed which slots had moved. Now [any move ends the proof for all](bugs/sieve_running_follower_deletes_dropped_slot.md), and each read asks.

**Still open.**

- [An idle writer that keeps its rights](bugs/movein_k14_safe_beside_idle_writer.md).
- A copy that has left no trace: one started from the master's files, or a replica that came and went unseen before a restart that kept no backlog.
- A cluster's replica that has taken over where neither a master nor the import can reach it.
- A slot that loses its keys and comes back with no new epoch, before Redis 7; or between two looks, if every master that took part has since been replaced.
- Between two looks, a policy that is changed from `noeviction` and back, with evictions and a reset. Or one that is changed from it by a master that evicts, is replaced, and is gone.
- A reply's size is an estimate from 64 members. If it is far too low, Redis may still evict; the import then fails, and deletes nothing.
- A plain import from another Picket does not notice writes during its run.
- On Valkey 9.1, a `BITFIELD` that fails by overflow is reported to make a key of zeros without naming it. That was not attempted.
