# Impatient clients, and a window that adapts

**Decision: work for a broken connection is dropped unless it has begun. The window of writes follows the latency of purchases. A write fetches its keys before the head runs it.**
These finish [fair shares](fair-shares.md). They came in `c6a3278`, `a2d0d1f` and `18cce15`.
[A later entry](cold-writes.md) simplifies the window, and finds the real cause of the latency beside writes that miss the cache.

All times here are from seven cores and a disk that other work shared, with the load on the same cores. Runs of one build differ by a quarter, so only larger differences count. "Before" is `89e0f57`.

## The collapse

At full size, [a slow head ran the writes of clients that had gone](scaling.md#loading-collapsed-and-we-blamed-the-packets). To provoke that on one machine, the head of a single chain shared its core with five busy loops.
240 connections each kept 512 TXNs open. An impatient one closed when its oldest had waited 2 s, and sent them all again.

| Writes answered a second (measured) | Before | After |
|---|--:|--:|
| Patient clients | 7,400 | 5,600 and 6,000 |
| Impatient clients | 1,500, on 725 connections | 4,800 to 7,000, on 241 |
| Impatient, through one other node | 3,400 | 5,100 and 7,100 |
| Impatient, through eleven | | 6,900 to 8,600 |

A head that is this starved does about a fifth less for patient clients than it did, most likely since its batches are smaller.

The node used to run all that it had read from a connection, and all that it had queued. Now a reset, or a reply that cannot be written, ends that. The lanes' fence, which existed for
replies that outgrow their room, keeps the head from running what waits there. A note on the link does the same at another node.

- **A FIN proves nothing.** `nc` sends one and reads on. So the first reply after it is the test: a closed socket answers with a reset. That costs the writes that are under way. The Go client resets at once.
- **Writes in flight keep their place in the window** until they have reported. Otherwise each new connection would add to the head's queue.
- **A head's queue is the sum of its forwarders' windows,** and a note cannot overtake the requests on its link. So a window shrinks, to an eighth at most, while forwarded writes take over 250 ms.
  Without that, the row for eleven nodes had 5,000 and 5,700. Shrinking for a slow local head too made no clear difference.

Reasoned, and not built: an urgent byte as a probe, which some middleboxes put into the stream; and serving clients that have sent a FIN last, whose connections would pile up until the node had no room for live ones.

## Long rounds starved some clients

At full size the slowest head now kept its goodput, but generators still gave up, after a minute with no progress. A turn at the window was 64 KiB, and that head had 220 connections.
A connection whose next write was over 16 KiB got no reply until its turn came. It timed out before that, connected again with the same write in front, and joined the back of the queue.
That is reasoned from the head's counters and the code. On the tests' simulated clock, with that head's rate and connections, a save of 20 KB waited 7.4 s.

**A turn is now the window divided among the clients that are writing,** and that save waits under a second. The worst-served of 240 impatient clients gets 87% of an even share, where the test had asked for a quarter.
The price is that a write larger than the turn still goes whole, so among many clients those with large writes get more bytes than the others. It has not been run at full size.

## Writes that miss the cache

Purchases beside them had a p99 of over 300 ms, and we blamed the disk reads under the head's lock. **That guess was wrong.** With the reads moved to the disk readers, the p99 was 533 ms, against 444 and 557.
The drill's data is in the page cache, and its nodes are short of CPU. The wait was the queue: about 2,000 small writes at each node.

The move stays, since on a real disk or a cold node one miss held up its whole chain. Each write peeks at its keys, and on a miss a disk reader gives it a dry run.
That finds every row that it will need, which a list of keys would not. The price is a lookup for each key. A key that is never cached, such as an old request ID, is read twice, the second time from Pebble's cache.

Reasoned, and not built: running a miss as a [long write](long-writes.md), which holds up its chain just as much; and handing it back from the head, which restarts every write behind it.

## The window

| `drill greedy`, beside writes that miss the cache (measured) | Their writes a second | Read p99, ms | Purchase median, ms | p99 |
|---|--:|--:|--:|--:|
| Before: room for 1,800 small writes (four runs) | 59,000 to 70,000 | 39 to 53 | 114 to 128 | 424 to 557 |
| A fixed window of 450 (one run) | 56,000 | 36 | 54 | 118 |
| A fixed window of 110 (one run) | 32,000 | 11 | 28 | 54 |
| **Now: 450, and up to 3,600** (four runs) | 45,000 to 60,000 | 19 to 27 | 42 to 57 | 117 to 154 |

On a machine with no CPU to spare, **a p99 of 50 ms costs half the throughput,** so the aim of both is missed. The default is at the knee, and a smaller `--write-window` buys latency.

A small write now counts as the memory that its call takes, about 1.2 KiB. An earlier try at such a price made busy nodes too slow, so the window now grows. What it goes by is the latency of *lone* writes, whose client has
asked for nothing else. If there are none, everyone wants throughput and gets it. If they take over 25 ms the window halves, but not below its usual size, so a slow disk cannot starve it.

- The first controller moved the window by a sixteenth of each write. Ten purchases that were late together shrank it ten times over, and growth was undone by the rest of each batch. It now moves once in 25 ms.
- Reasoned, and not built: probing for the knee by throughput. Five nodes share one queue, so each would find that a larger window pays.

| Other loads (measured) | Before | After |
|---|---|---|
| Beside saves: MB a second, and the purchases' p99 | 97, and 69 ms | 115 to 137, and 45 to 50 ms |
| `drill overload`: thousands served a second, and the read and purchase p99 | 178, 22 and 152 ms | 180 to 196, 12 to 33 and 93 to 222 ms |
| `credit-all` of 60,000 players | `622ca45`: 0.8 and 1.1 s | 0.9 and 0.9 s |
| `real-saves` at 20,000 writes a second, with one node stopped for 200 ms every 3 s: write p99 | 244 ms, and the same on `622ca45` | 216 ms |

The last row clears the window of a suspicion: it does not drain slowly after a stall. Under overload the median purchase takes 21 to 27 ms, and the p99 comes from pauses of up to 400 ms that hit reads too.
A trace of one node showed no such pause. The ordinary clients share a process with the flood's generator, so a part may be theirs.

`collectors` had about 1,880 DROPPED, and seemed a fifth slower than `622ca45`. The job keeps 4,096 operations open, which are soon all large reads, and the generator gave them 2 s at its end. It now waits, and none is dropped.
And the old build's rate counted the reads that it refused: it served 700 to 810 turns a second, and this one 780.

## A forwarded write's 1.5 s

A write could wait 1.3 s at a stuck head, and 1.4 s more if the head then fell silent. A deadline at the forwarding node would fail writes for load. So the head says every 100 ms how much longer it would
wait itself, and the other node goes by that only if the link falls silent. No message says that a chain moves again, so none can be missed.

## Not solved

- A client with one request at a time, which closes with a FIN, costs the node that request. If every such client gives up before its turn, none is served.
- A head that runs only 1,000 writes a second for 240 impatient clients answers 82% of them, where we aimed at 90%. The test was first written at that rate, failed, and was moved to the 6,500 of the real incident. [That has since been mended](cold-writes.md#a-head-that-runs-1000-writes-a-second).
- A window shrinks to about 50 small writes. With over a hundred nodes forwarding to one slow head, its queue can still outlast 2 s. That has not been run.
- A head's own entries, for expiry and for settling transfers, read the disk under its lock. [Since solved](store-costs.md#a-heads-own-entries).
