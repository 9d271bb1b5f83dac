# Refusals, and the order of a pipeline

## The problem

Seven of 37 open bugs were pipelines that ran out of order or twice, or harm done by the guards against that. Each had been answered with another guess:
512 bytes, 20 ms, 500 ms, 1 s and 5 s, a clock that stopped while the node was behind, a hash of the refused write, Bloom filters of refused keys, and the library's name.
`pipeline` had grown from 2,086 lines to 2,888, and the simulator ran none of it.

The root was one word. To Picket, `TRYAGAIN` meant "not applied". To a library it means "send it again, whenever and wherever you like".
So the node had to refuse whatever had been *sent along with* a refused command, and a stalled pipeline and a new request are the same bytes.
Redis says the word only amid resharding. Picket said it for every fault.

## What libraries send again (measured)

A mock node always gave one error. The figure is how often one write was sent, with default options.

| Client | `TRYAGAIN x` | `CLUSTERDOWN x` | `TRYAGAIN: x` | an unknown word, or `INDOUBT` | closed connection |
|---|---|---|---|---|---|
| go-redis 9.24 | 4, and the whole pipeline | 4 | 1 | 1 | 4 |
| ioredis 5.8 Cluster | 17, to random nodes | 17 | 1 | 1 | 15 |
| redis-py 4.3 / 8.2 cluster | 16, after the rest | 3 / 11 | 1 | 1 | 5 / 11 |
| valkey-glide 2.5 | 2 | 2 | 1 | 1 | 1 |
| rueidis 1.0.80 | reads only | reads only | reads only | 1 | reads only |
| node-redis 6.4 | 1 | 1 | 1 | 1 | 1 |

## Options

| Option | Verdict |
|---|---|
| More and better guesses | No guess is complete ([why](bugs/redis_outage_reorders_pipeline.md)), and each had a victim: a busy connection's slot stayed refused for five seconds |
| Refuse the slot on that connection until the refused command comes again | A caller who gives up leaves it refused for good. 29 tests failed |
| Close the connection | go-redis, ioredis and redis-py then repeat the writes that were applied (measured) |
| `TRYAGAIN:` or a bare `TRYAGAIN` | rueidis matches by prefix, ioredis and redis-py retry the bare one, and the colon breaks the released examples anyway (measured) |
| Hold for longer | A timeout is retried too, and Jedis's is 2 s |
| **A word that no library knows** | Complete for refusals, with no timer. Chosen |

The price is the libraries' own retries, and they bought little. On a prototype with six nodes, 24 chains and three libraries, two kills or two freezes of 5 s gave
one refusal in about 70,000 calls, against none before: the hold of 1.3 s hides a failover. With no manager majority for 6 s, 2,138 refusals reached callers against 578, since each fails sooner.

`MOVED` has to be a word that libraries follow. So it stays for its connection, as in Redis, where it had ended after a second. That takes two bits for each slot, and only on a connection that has had one.

- The prototype let the mark go as soon as the node was a member again, if only reads had been moved. A write could then be forwarded past a moved read. Found by reading, and now a mutant.
- To keep reads moved until the node is the *head* would be simpler, and has no exception for two reads. But a restarted node soon rejoins as a member,
  and some of its slots would bounce their reads for as long as the connection lives (reasoned).

`CLUSTERDOWN`, for the map of a node that has none, got a colon: go-redis repeats a whole pipeline only if a space follows the word.

## The released programs

`buy.py`, `buy.ts` and the Go client of format 8 take an unknown word for a final answer, which is dangerous once an earlier attempt may have been applied.
No setting was added, since the format level already says when the operator has let go of the old release. Below format 9:

- a request with an ID gets `INDOUBT`, which the examples retry and no library does. It is true, too: a chain that refuses cannot say whether an earlier attempt ran;
- the Go client, known by its `PICKET CLUSTER`, keeps `TRYAGAIN`, since its reads need a retry too;
- so do other nodes, whose old lanes keep order only on that word.

A node with no map goes by its folder's mark. `TestReleasedProgramsBuyOnceUntilTheUpgrade` runs the released programs through three outages of a roll.

## One outcome, and a pure lane

A call had a stage, eleven flags and three errors, and ten cases settled it, whose order mattered. Three functions parsed its fate back out of reply bytes.
Now it has one state, which the head or the link reports, and `lane.Decide` is a table of nine rows. An error reply is parsed once, where it leaves a link.

Writing the table showed that safety rests on one rule alone: a call runs again only if no write behind it may have run (P2).
The fence, and the stop at the far end of a link, only keep that from becoming a refusal. These went with the old word:

- `INDOUBT` for a command that had no effect but had been passed. It is now refused, which says more.
- Moving a write in doubt to the front, so that the one before it could run again. That one is now refused.
- All that the pipeline knew of held goods. Their refusal is the request's own answer, and dooms nothing.

A refusal still dooms the writes that are queued behind it. No promise needs that, but it is twelve lines, and keeps most short pipelines from being left with a hole.

| | Lines of `pipeline` |
|---|--:|
| Before the guesses | 2,086 |
| With them | 2,888 |
| The new word | 2,411 |
| One outcome; the lane, the write window and detours moved out | 1,976 |

The last step moved more than it deleted: `lane`, `throttle` and `forward/detour.go` have about 600 lines. Its gain is that the order can be simulated.

### The simulation

`internal/lab/sim/lanes` drives the shipped lane with models of a chain, of links and of stock clients, in about 0.3 ms a seed. Every seed of the simulator plays it.
Half of the stories have no failures, only moves of the head and replies that outgrow their room, and then no client may see an error. That check is what catches a broken fence.
The driver in `pipeline` is modelled there and not run, and a paused call is not modelled. `TestOrderHoldsThroughChanges` runs both, but not by seed.

The lane passed at once. All 18 mutants are caught within 100 seeds. A nineteenth, a stop that never ends, proved to cost only time: each restart gets one call through.
Another made the model spin inside one step, so every loop now counts toward the limit on steps.

### What it costs (measured)

Nothing that shows. `picket bench run` at 30,000 operations a second for 8 s, against five nodes and 20 chains, all on three cores of a busy machine.
The builds took turns. They are `d88600f` and `a8d0318`, which differ in ten other commits too. Every ledger was right, with no error.

| | Before | After |
|---|---|---|
| Operations for each CPU second of the nodes | 19,576; 20,819; 20,042 | 21,515; 20,027; 21,469 |
| p99 of reads, ms | 3.9; 3.9; 5.1 | 4.6; 3.6; 4.1 |
| p99 of writes, ms | 37; 36; 40 | 36; 32; 31 |
| `BenchmarkReadOverTCP`, clean, 32 deep, ns | 1,249; 1,144; 1,181 | 1,007; 918; 1,097 |
| The same, forwarded | 2,558; 2,111; 2,527 | 2,692; 2,359; 2,397 |

The differences are within the noise. Each case of that benchmark allocates as often as before.

## What is left

No server can order what a library has put on several connections. [docs/use/pipelines.md](../docs/use/pipelines.md) lists those, and they are limits.

| Stale reads of `SET 1; SET 2; GET`, on the prototype | Before | After | Redis Cluster 7.0 |
|---|---|---|---|
| ioredis, a chain refuses for 2 s | in 2 runs of 3 | in 0 of 3 | not run |
| ioredis, a node is killed | 94, 158 and 1 of about 2,100 | 6, 1 and 4 | 28 of 5,794 |
| valkey-glide, planned restarts | 132 of 2,130 | 192 of 2,394 | 135 of 10,939 |

Refusing each of glide's misrouted commands failed 5,263 of 8,865 batches, and two still left the wrong value.

On the finished change, one run each: ioredis through two kills had 14 stale reads in 2,811, and glide through three restarts 271 in 9,630.
redis-py 4.3, shared by 16 threads through two kills and a restart, had none in 40,831 pipelines (two runs).
redis-py 8.2 could not be installed to try again. On the prototype it reordered 5 of 29,000 such pipelines, and before it 2 of 30,000.
One was traced: the library had sent its commands to two nodes. The others are not explained.

Four old scripts imitated redis-py, and took any error for a wrong answer or retried it themselves, so they say nothing of this fix.
`TestNoLibrarySendsARefusedCommandAgain` tells the same four stories with the real library, and insists that the first command was refused.

## Independent testing

All of this ran on real processes, on three cores of a busy machine.

### What broke

- **A `MOVED` that stays made hints pile up on a healthy cluster.** valkey-glide keeps one list of replicas for each master, so it reads a chain from members of the head's other chains.
  No fresh map changes that, and each hint left one more slot moved for good. Every such read then took two round trips, went to the head, and had glide log a warning.
  Now a node's replica port gives no `MOVED` for a read if the node is a member of any chain with the same head. It forwards the read, as it did between hints.
  To let reads pass a moved read everywhere would also have done it, but two reads could then change places with no fault at all.

  | Eight nodes, 32 chains, `preferReplica`, 60 keys, 24 s | Reads | `MOVED` |
  |---|--:|--:|
  | Format 8's release | 24,652 | 635 |
  | `MOVED` stays | 28,033 | 4,977, and one attempt in five by the end |
  | Mended | 36,127 | 0 |

- **The waits for a map added up.** A node with no map held each read of a socket for 1.3 s, and since this change for every stock client.
  A pipeline of 600 KB was refused after 19.5 s (on the tests' clock). Now a connection that had more requests behind the waiting one waits no second time.
- **The manual said that go-redis reorders nothing.** Through kills, 9 of about 21,000 pipelines had reads that showed the `TXN`s behind them.
  A hook on its sockets showed that the connection had broken under each of the nine, and the library had sent the whole pipeline again. No server can prevent that, so it is now in the manual.
- **The audit took `TRYAGAIN` for a sound refusal at any format.** It now fails on one, unless it is rolling from an earlier release.

### What held

- Twelve raw connections sent pipelines of `SET GET`, `TXN`, `GET` and `MGET` to random nodes, with values of up to 300 KB and replies of up to 1.8 MB, keys that expired on the same slot, stalls amid a request, and slow readers.
  Each reply names the write before it, so a lost, doubled, passed or refused write would show. None did in 191,000 served commands, and none waited longer than a freeze.
  The four runs had planned stops, kills, freezes, cuts and a frozen majority of managers. One had both releases, with nodes changing both ways. One had a full disk, garbled tables and long writes.
- go-redis 9, ioredis 5.8 and redis-py 4.3 sent pipelines of `TXN`s and reads through kills, freezes and a frozen majority. Of 145,000 served commands none was lost or doubled,
  no read was stale, and no refused write was applied. One pipeline of go-redis had the repeat's pattern, which led to the run above.
- A restarted or wiped node with no map, at format 8, says `INDOUBT` to a `TXN`. The released Go client takes it for unavailable, as before.
- Both parts of the audit, its first part while rolling from format 8's release, and `drill moment --chains 128` at 200 operations a second.

The `overload` and `greedy` drills want 32 cores, and were not run. Nor were Jedis, Lettuce and redis-py 8.2.

## How long a slot stays moved

For good, since [only a stopping node now says it](libraries.md#moved).

`test/known/run redis_glide_batch_scattered redis_ioredis_retries_scattered` shows the two reorderings by libraries that
are easy to meet. Both happen on Redis Cluster too.
