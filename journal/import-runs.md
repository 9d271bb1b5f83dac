# An import's run ends at any change of its source

**Problem.** [A follower](following-redis.md) must delete in Picket what clients delete in Redis. But Redis does not record why a key has gone:
a `DEL` looks like a restart on an old file, an eviction, a failover to a replica that was behind, or a slot that was dropped.
After a break the follower tried to prove from Redis's counters that only clients had been at work. Each proof had a hole, and each fix added a
counter: see the accounts in [bugs](bugs) that start with `cargo`, `crate`, `ferry`, `sieve`, `weir`, `sluice`, `hasp` and `otter`.
`safe to switch` was a guess too. It meant three seconds of silence and a roll call of replicas. An idle writer passed the first, and a replica that
awaited its full copy passed the second, with 200 of 200 wallets lacking a purchase.

**Decision.** Infer nothing across a change. [docs/run/import.md](../docs/run/import.md#following-a-live-redis) is the guide.

1. A run records each master's *standing*: process, role, epoch and slots, evictions, and the counts of the commands that move data wholesale.
   Every read ends by asking for it again, and by a `PING` on the connection that hears of flushes. Any difference ends the run.
2. A later run compares what was brought. If anything differs, it lists that by slot and waits for `--same-source`. It saves each key before it changes it.
3. `safe` needs a fence: `min-replicas-to-write 99` on each master, seen before the round's changes are taken, and again after the round.
4. A source that may evict, a replica, Redis 6 and a user without `EVAL` are refused. The last three only by `--follow`.

Counters are still read, but only to notice a change, and never to excuse one.

## Options

| | |
|---|---|
| Go on mending the proofs | What is left has no trace on any server that can be asked, such as a giver that dies after a `MIGRATE` |
| Be a real replica, by `PSYNC` | *Seen:* a Valkey 9.1 replica dropped all 100 keys when its master lost the slot by a bare `SETSLOT`. Replicas of Valkey 9.1 and Redis 7.0 emptied themselves when their master restarted empty. It would copy the same losses |
| Never delete | A spent coupon would come back |
| Save every key that is deleted, also within a run | The folder would grow with the source's traffic, for deletions that are known to be clients' |
| Ask at every later run, even if nothing differs | The watch begins before the comparison, so a run that finds no difference has nothing to ask about. A question with an empty list teaches people to agree unread |
| **End the run, and ask at the next** | Chosen |

The ID of a consent has the standing and the name of the last run. So a flag that is left in a service's command line agrees to nothing later.

## The fence

| Option | |
|---|---|
| Silence, for longer | An idle writer and one that has stopped send the same bytes |
| `ACL SETUSER shop -@write` | The import cannot know every user of the shop |
| `CLIENT PAUSE WRITE` | Clients hang, and their writes run once it ends |
| **`min-replicas-to-write`** | *Seen* on Redis 7.0.15 and Valkey 9.1: commands, scripts, `FUNCTION LOAD` and `SWAPDB` get `NOREPLICAS`, and reads go on |

Three things in the first sketch were wrong or missing.

- **"The master refuses writes" is not enough.** Many sources run with `min-replicas-to-write 1`. Such a master refuses writes exactly when its replica has been
  cut off and promoted. So the import reads the setting, and wants 99. Where `CONFIG` is withheld, it wants a refused empty `SETRANGE`, and to have seen the setting off earlier in the run.
- **Redis 6 lets scripts through.** *Seen* on 6.2.6: `SET` got `NOREPLICAS`, and an `EVAL` that called `SET` got `OK`. So `--follow` needs 7.0. That also ended its inferences for a Redis that counts no `SETSLOT`.
- **An operator may fence every server,** and so also an old master that the clients have left. So a run still asks the replicas that it has seen listed, and ends if one is a master with the source's data.
  A silent one passes. The guarantee comes from fencing through the clients' address, and this is only a second net.

The mark of failed `SCAN`s stays, now on every master and only in memory. Without it, two resets of the statistics look alike in 1 to 2.5% of pairs.

## Cost

One refusal and one command after each failover, restart or interruption under writes. No resharding during the move, and `noeviction` for its length.
The fence stops writes to all of that Redis, also to databases that are not moved. A plain `--replace` reads each key in Picket first, to save it.

## Measured

The package went from 6,153 lines to 5,330, and its tests from 3,192 to 2,362. A thousand had been expected to go; the fence, the list and the saved copies are new.

A cluster of three masters and three replicas took about 40,000 increments and deletions of 3,000 keys, while a master was killed, 100 slots were moved, and the follower was killed.
Each fault ended the run, each later run asked first and changed nothing, and `safe` came 0.09 s after the fence. Picket then had exactly Redis's keys.
That was one run on Redis 7.0.15 and one on Valkey 9.1, on a busy machine. Each later run listed 1,900 to 2,700 slots, so under such traffic the list shows a lost slot only by its share of deletions.

## Independent testing

It found two losses, and both are mended.

- **Valkey 9's `CLUSTER FLUSHSLOT` passed for clients' deletions.** The follower deleted all 50 keys of the slot, with no question and no copy.
  The standing now has that command's count. The weak point stays: the list of such commands is closed, and a new Redis may add one.
- **A kill left the saved file ending inside a line,** in 2 of 8 runs. The import then refused the file, which had the only copy of deleted keys.
  Keys now go to it whole, and a failed write is taken back. None of 40 kills tore it, nor did a full disk. A kill inside the write itself, or a power cut,
  still can, and the refusal then says what to leave out. A file for each sync would be atomic, but a run could leave thousands.

These held:

- A proxy that flipped, dropped or alternated connections, and a Sentinel's failover, each while the old master was fenced, on Redis 7.0 and Valkey 9.1. None exited with 0.
- A Valkey cluster took 32,000 writes through 18 faults: atomic migrations, also killed or there and back, failovers, empty restarts, and kills of the follower and of a node.
  No key that clients had left alone went before consent, each of the 810 that went afterwards was in a file, and at the end the two sides were equal.
- A follower took over the folder of `e1856781`, and ran through a roll, a roll back, the upgrade and a split.

The look through the user's address and the second look at the fence had no tests of their own, and have now.

## Not mended

A hash whose fields keep running out still [holds up the follower](bugs/weir_busy_hash_is_put_off.md), as does [a large one](bugs/sluice_large_busy_hash_stalls_all_keys.md).
Their cause is in the guards on Picket's side, which this design does not touch. Neither loses data, and neither says `safe` wrongly.
