# Following a live Redis

**Problem.** [The import](import.md) read each key once, so the source's writers had to stop. At 80,000 keys a second, 300 million keys close the shop for an hour. A second run missed deletions.

**Decision.** `--follow` hears *which* keys change, through `CLIENT TRACKING ON BCAST`. It reads each on both sides, and writes the difference. [docs/import.md](../docs/import.md#following-a-live-redis) is its guide.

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

It assumes that a server which accepts tracking names every change. It cannot see a SWAPDB whose count `CONFIG RESETSTAT` wipes within a second, or a change in Picket to a key that the source leaves alone.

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
