# Libraries that change connection

## The problem

A node sees connections, and a caller sees one client. Four kinds of wrong answer came from the gap between them:

- An `EXEC` came on another connection than its `WATCH`, and [overwrote a purchase](bugs/bobbin_glide_watch_loses_updates.md).
- A node both redirected and forwarded one slot, so [a later write passed an earlier one](bugs/callers_k13_pipeline_passes_moved.md).
- A tour of `SCAN` was short, or a sum of `DBSIZE` double, at a planned stop, after a reconnect, or after a change of address.
- phpredis and StackExchange.Redis failed calls at a planned stop, since the rules for `MOVED` had been fitted to other libraries.

All that is marked *measured* ran on four cores of a busy machine, with the data in memory. "Before" is `e1856781`.

## WATCH

**Measured.** Each library watched and read a wallet of 1,000. The head's node was restarted, another client spent 300, and the first sent
`MULTI`, `SET 900`, `EXEC`. There was one run with SIGTERM and one with SIGKILL, and they agreed in every case.

| Library, with and without cluster mode | Name that it gives | The wallet |
|---|---|---|
| valkey-glide 2.5.3 | `GlideJS` | **900** |
| ioredis 5.8.2 | `ioredis` | **900** |
| iovalkey 0.4.0, redis-rb 4.8.0 | none | **900** |
| go-redis 9.24, rueidis 1.0.80, node-redis 6.4, redis-py 4.3 (no cluster mode) | all but redis-py | 700, and an error |
| phpredis 5.3.7 | none | 700, and an error |

The manual had said that ioredis cannot hold a `WATCH` *in cluster mode*. That was a wrong guess: its plain client reconnects unseen too.
Jedis, Lettuce and StackExchange.Redis could not be installed.

| Option (reasoned) | Verdict |
|---|---|
| Abort every `EXEC` for a while after a new head | A program may wait any time after its `WATCH`, so no while is enough |
| Allow `WATCH` only to libraries that are known to keep it | It would refuse redis-py 4, phpredis and `redis-cli`, which are safe and give no name |
| **Refuse `WATCH` to the names that were seen to lose it** | Chosen. The first test of a program fails, and not its first failover |

A refused `WATCH` also aborts that connection's next `EXEC` of the slot, for a caller who ignores the error.
What is left has no fix: an unnamed library's `EXEC` on a new connection is the very bytes of a transaction that wants no guard.

## MOVED

A library sends a redirected command again after the rest of its pipeline, and a node cannot see where a pipeline ends.
So once a connection has had `MOVED` for a slot, it must never be served that slot again. A node that stays cannot promise that, since the head may come back.

| Option | Verdict |
|---|---|
| Hints from any node, lifted when the head returns | It was so before, and reordered (measured) |
| Hints that stay, and end the connection when the head returns | [Applied writes twice](bugs/relay_head_returns_breaks_go_redis.md) (measured) |
| Hints that stay, as `ASK` to the first target once the head has returned | Two hops for the connection's life, and errors if that target dies (reasoned) |
| Apply a `TXN`, and then say `MOVED`, since its repeat is harmless | `MOVED` would no longer mean "not applied" (reasoned) |
| Only a stopping node says it, with the old pace of one slot a second | phpredis learned three slots in a stop. It failed an eighth of its transactions from then on (measured, before) |
| Only a stopping node, to every command | A client with no cluster mode would fail every call for three seconds (reasoned) |
| **Only a stopping node, to every command that a map may have led there** | Chosen |

The rule is `lane.Moved`, which has no clock and no counter. Three details have reasons of their own:

- **A slot's `MOVED` always names the same node.** go-redis sends to all the nodes that a pipeline's replies name at once. The simulator's client
  used to send everything to the last one, which hid that. It now does as go-redis does, and has lost both of its excuses for a reordering.
- **A connection that seems to have no map gets no new `MOVED`.** It has sent a key of which the node was never the master, or has named its library and
  has ignored eight. A wrong guess costs errors, and never the order. With only the first sign, a plain go-redis client failed 256 calls at a node that had
  been its region's only master, against 2 before. An unnamed client with no cluster mode still would, unless it uses the second port.
- **The replica port never says it.** StackExchange.Redis follows one `MOVED`, to a replica of the named master, which can be the stopping node again.
  That is by reading, and by an earlier run's 24 to 201 failed reads in each stop. The library was **not run** on this change.

Five mutants break the rule, and the simulator catches each within 100 seeds.

**Measured,** in one run before and two after, of which the first is shown. Five nodes had 20 chains, and three were stopped in turn for three seconds. Each client made about 2,000 rounds of a write and a read.

| Rounds that failed | Before | After |
|---|--:|--:|
| ioredis, valkey-glide, node-redis, go-redis and rueidis, reading from masters or replicas; redis-py | 0 | 0 |
| go-redis with no cluster mode, whose own node stops | 10, of which 3 were `MOVED` | 8, none `MOVED` |
| phpredis, a write and a `MULTI`, 40 players | 517 | 0, and 1 in a second run |
| The same, with a new player each time | 518 | **532** |

**So phpredis is mended only for the slots that it uses during the stop,** and not for a crash. It learns one slot from each `MOVED`, and never fetches a map again.
It would need `MOVED` from nodes that stay. But its connections say nothing of themselves, so those are the bytes of a client with no cluster mode, which must be served.
A third port, named only in the map, would tell them apart, but would bring back the reordering. The manual gives the remedy.

### What an old map costs

**Measured** with `valkey-benchmark`, values of 100 bytes, and one chain of three on four nodes. "Old" goes to the node that is no member. Each cell has three runs, which took turns.

| | Fresh map | Old map |
|---|---|---|
| `GET`, one client: median, ms | 0.04; 0.09; 0.09 | 0.33; 0.42; 0.50 |
| `SET`, one client: median, ms | 0.65; 0.58; 0.73 | 1.14; 1.15; 1.39 |
| `GET`, 50 clients: the nodes' CPU, µs each | 17; 19; 17 | 34; 52; 43 |
| `SET`, 50 clients: the nodes' CPU, µs each | 111; 76; 117 | 117; 88; 132 |

The share of requests that were forwarded, 15 s after one planned restart (one run each, about 300 requests):

| | Before | After |
|---|--:|--:|
| go-redis, rueidis | 0%, 0% | 72%, 67% |
| ioredis, valkey-glide, node-redis, redis-py | 63 to 73% | 64 to 66% |
| phpredis | 86% | 88% |

Two surprises. The hints had reached only go-redis and rueidis, the two that ask for the map on the connections that carry their data.
And a fifth had been expected, not two thirds. But when one node of five came back, the planner gave 16 of 20 chains another head; with no load it was 7.
A planner that moved fewer heads would save most of this cost. go-redis pays it for up to a minute, and rueidis until it is told to refresh.

## Tours

| Case | Cause | Now |
|---|---|---|
| A stopping node, with regions | It listed other regions' members for the chains that it had left, and each of those counts by its own region's list | A list never mixes regions. The node gives the list of a region that has every chain. If there is none, it stands in, and serves those chains |
| A tour of replicas, beside a stand-in | The replica did not know for which chains its master stood in. Found by reading | A replica covers each chain whose master cannot be listed |
| node-redis reconnects | The chains that its scan had skipped were lost with the connection | With no record, every slot before the cursor counts as skipped. Two scans at one cursor share their records |
| A node takes a master's address | Only a manager could say so, and not after `picket node forget`, or of a node that had kept its folder | The folder records its address. A node that is new, or at another address, covers every chain |

**Tried first:** to stand in whenever the region had another member, which keeps clients in their region. The node then named itself and said `MOVED`, and
node-redis failed 17 of 552 rounds with too many redirections (measured). So a client may go on in another region until it next asks one of its seeds.

Not chosen (reasoned): to refuse the map at a stopping node, which strands a client that knows no other; and to give node-redis every chain at every master,
which needs no record, but reads the store once for each node.

The costs: a node that joins a running cluster repeats every key in tours for at least an hour, and its `KEYS` meets its limit sooner. `PICKET SCAN` repeats nothing.
And node-redis can get a needless error after a reconnect, within an hour of a change of heads.

The first test for a new cluster's node was wrong: it looked for a map with no chains, but a founder's first map has chains that await their first view.

Left, by reading: a node-redis scan that has reconnected, and comes to the cursor of another scan on its new connection, takes that one's record.
A folder that is put back to an older copy, at the same address, forgets the chains for which it has stood in since.

## Tenants

An erasure goes by hash tag, and [no rule can say whose a tag was](bugs/apps_tenant_feed_lacks_erasure.md) once its keys have gone.
So the feed is refused to a tenant whose patterns do not say which tags are its own, and the rest get every erasure of those.
To show each tag that a pattern *could* match would leak: `{*:t2}*` matches `{p:t1}:t2}`. So only a fixed tag, or a prefix followed by `*` or `*}`, counts.
The guess from an entry's other changes went, and with it the repeated `TAGERASE`.

A scan's pages [count the keys that it passes over](bugs/tenants_scan_shows_others_keys.md), whatever its cursor hides. So a category no longer grants a tenant any scan.

## Lines

Without tests and the simulator, the product grew by 147 lines: 25 for `WATCH`, 48 for tenants, and nearly all the rest for tours.
The rule for `MOVED` is about 20 lines shorter than the hints were.
