# Can a node keep the order of commands that a library scatters?

ioredis and valkey-glide sometimes send one caller's commands to different nodes, which all forward them, so they pass each other
([glide](bugs/redis_glide_batch_scattered.md), [ioredis](bugs/redis_ioredis_retries_scattered.md)).
Libraries that read from replicas [do so with no fault](bugs/apps_safe_pipelines_reordered.md).
A review proposed an error that no library retries, so that only the connection to the head succeeds.
Four variants were built on `23d986c5`. **None was kept:** a variant had to end a bug, and give no new error while nothing fails.

- **A.** A misrouted command with no request ID gets `UNAVAILABLE`, if the connection's `lib-name` is that of ioredis or glide.
- **B.** Every command outside a transaction gets `UNAVAILABLE` from any node but its head, for every client but Picket's own.
- **C.** As B, with `MOVED`.
- **D.** The commands of A are forwarded, but are refused rather than held if the next node cannot be reached.

## Measured

Each cell is one run of the bug's script, changed to count failures too, with several clusters on four cores.
The second and fourth rows double the number of chains, in place of the fault.

| Wrong reads / failed / succeeded | Unchanged | A | D |
|---|---|---|---|
| glide, three planned restarts | 231 / 0 / 7,475 | 15 / 8,077 / 3,835 | 234 / 0 / 6,469 |
| glide, splits and no fault | 0 / 0 / 8,838 | 0 / **3,512** / 6,970 | 0 / 0 / 7,785 |
| ioredis `Cluster`, the head killed twice | 6 / 0 / 2,550 | 0 / 33 / 2,588 | 8 / 0 / 2,196 |
| ioredis `Cluster`, a split and no fault | 0 / 0 / 2,507 | 0 / **1,031** / 1,584 | 0 / 0 / 2,348 |
| ioredis without cluster mode, no fault | not run | 0 / **2,419** / 0 | not run |
| the same, the head killed twice | 0 / 10 / 2,377 | not run | 0 / 24 / 2,332 |

| Wrong reads of 100, with no fault | Unchanged, and A | C | C, with a `SET` after the `GET` |
|---|---|---|---|
| ioredis `call("TXN")` | 70 | 80 | 80, and 80 keys ended wrong |
| ioredis `fcall` with `enableAutoPipelining` | 85 | 85 | 85, and 85 keys ended wrong |
| rueidis `DoMulti` with `SendToReplicas` | 75 | 0 | 75 |
| redis-py `pipeline()` with `read_from_replicas` | 79 | 0 | 48 |

With B, the ioredis program died of the new error, so the other libraries were not reached.

## Reasoned

- **A fails healthy clients, and goes on failing them.** These libraries fetch a new map on `MOVED`, and not on an error that they do not know.
  After the splits, 35 and 39 of the last 100 requests still failed. ioredis also gives the same name without cluster mode, where it relies on forwarding.
  Why 15 of glide's batches were still wrong was not traced.
- **C only fits the script,** whose read comes last. The library repeats a redirected read after the rest of its pipeline, so it sees later writes. C also ends reads from replicas.
- **D never fired for a cluster client.** Presumably the chain has its new head by the time that the scattered commands arrive.
- **Not built:** A for some seconds after a head has failed. It would prolong every failover for ioredis without cluster mode,
  and miss both glide's planned restarts and an ioredis that notices a dead connection late.

A node cannot tell a scattered command from one sent by an old map, or by a client with no map. The fix belongs in the libraries.
