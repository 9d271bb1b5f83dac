# Writes that miss the cache, and a simpler window

**Decision: a write-back brings no key into a full cache. The window of writes has one share, for a client's allowance and for its turn, and one rule for its size.**
They came in `01a4429` and `b410784`. Purchases beside writes that miss the cache are now mostly within twice their limit, at a higher rate than before. Under `drill overload` they still are not.

All runs were on twelve cores of a host, and a disk, that other work shared. Runs of one build differ by a third, so only pairs that ran in a row count. "Before" is `29d0b81`.

## Where the time went

[We had concluded](impatient-clients.md#the-window) that the nodes were short of CPU, and that a p99 of 50 ms costs half the throughput. **That was wrong.** They used 9 cores of 12, and waited for locks.

A member that is not the head applies an entry without reading its key, so no link waits for the disk. But it reads the key at the write-back, and then put it in the cache, which evicted another.
A write-back did that for 256 keys under the chain's lock, and each queued at one of the two shards of the drill's small cache. In a trace, a link waited up to 18 ms for that lock, with every chain's entries behind it.
Before that, Apply had put a marker in the cache for each key. Eviction picks by size, so it mostly passed over those markers, and took longer.

Neither was of use. A cache that has evicted takes no key for absent, and so needs no marker. And four members of five never read the key.

| `drill greedy`, beside writes that miss the cache (measured, one run each) | Their writes a second | Read p99, ms | Purchase median | p99 |
|---|--:|--:|--:|--:|
| Before (two runs) | 95,000 and 98,000 | 26 and 17 | 26 and 25 | 91 and 66 |
| Only: the write-back lets go of the lock after each key | 83,000 | 18 | 31 | 73 |
| Only: 16 shards | 100,000 | 12 | 26 | 59 |
| Only: 4 disk readers, in place of 32 | 68,000 | 19 | 35 | 102 |
| **Only: no marker** | 104,000 | 12 | 25 | 75 |
| **Only: the write-back caches nothing** | 139,000 | 7 | 19 | 80 |
| No marker, 16 shards, and the lock for each key | 144,000 | 8 | 21 | 44 |
| The two in bold | 127,000 | 11 | 22 | 49 |
| And the new window (two runs) | 144,000 | 8 and 9 | 18 and 19 | 39 |
| Later, on a busier host, two pairs: before | 55,000 and 68,000 | 22 and 31 | 40 and 35 | 139 and 100 |
| and after, with that day's other changes to the store | 106,000 and 136,000 | 9 and 7 | 23 and 19 | 56 and 38 |

More shards would help only a small cache, and each wastes part of a page for each size, so they stay as they were.
The price of the change (reasoned): a key that is written while it is evicted misses once when a member next reads it.

**The roofline.** A miss must cost the head one lookup in Pebble. The whole dry run, with that lookup and the eviction, took 11 µs in a profile, and the real run finds the key in memory. A write cost the five nodes 93 µs, and now 65.
The other four members still look each key up at their write-back, in sorted order, which was 6% of their CPU: they cannot know if it is a record or rows. The head could say so in the entry, but that is a new format.
The purchases' median is the window's queue: five nodes let in 450 writes each, and 2,250 at 144,000 a second take 16 ms.

## The window

We took each rule out by itself, and ran the server's tests on their simulated clock (measured):

| Without | What happened |
|---|---|
| Passing a stuck window | A save on a healthy chain waits for a stalled one |
| Halving when writes are late | Impatient clients get 52% of a slow head's writes, and a round takes too long |
| Shrinking for a slow head | Through another node they get 82% in place of 90% |
| Growing | The window stays too small for busy clients |
| The turn | Savers get more than the window. But impatient clients get 90% |
| The allowance | No test fails. It stays, since a client that sends many players' purchases on one connection would queue behind savers (reasoned) |
| Shrinking while it is unused | No test fails. In the new window, on a busy disk, purchases beside saves had a p99 of 120 and 119 ms against 97 and 91 |

So the rules stay, but they now share their parts. The allowance and the turn are one number. The five cases are one step toward a goal, and a halving. The window itself knows when it last moved, in place of each connection.

| Measured | The old window | The new |
|---|---|---|
| Beside saves: MB a second, and the purchases' p99 | 215, and 29 ms | 239, and 28 ms |
| INCRs of one key, thousands a second | 151 and 151; once 99 | 152 and 158; once 59, which we could not repeat alone |
| A flood on nodes of one thread, four runs: thousands of writes a second, and the purchases' p99 | 45 to 50, and 78 to 149 ms | 36 to 58, and 74 to 81 ms |
| `write-heavy` with a round trip of 1 ms, thousands a second of 300 offered | 296 and 288 | 291 and 302 |
| `credit-all` of 40,000 players (with the store's change) | 0.3 s, which is too short to tell | 0.3 s |

What lost:
- **No queue for a client that has writes under way,** which may then have an equal part of the window or as much as is free. It needs no turn. But clients that arrive one after another each get a part of a smaller divisor, so savers overfilled the window and impatient clients got 84%.
- **Shrinking whenever any write takes over 250 ms.** It is one signal less. But an overloaded node has a few such writes, and then batches less: `write-heavy` did 260,000 to 281,000 a second, against 285,000 to 299,000.
- **A window of half the size.** Under overload it served a third fewer writes, and purchases were slower, since reads took the CPU.

Turns of 64 KiB, as before, made no difference that stood out from the noise.

The disk readers keep their two queues. With one, purchases beside a flood of reads that miss had a p99 of 36 ms against 30, and beside such writes 49 against 47 (one run each, from the page cache).

## A head that runs 1,000 writes a second

It answered 82% of them for 240 impatient clients. The window shrank only for forwarded writes, so at the head's own node a turn was two writes. Both ran before the first reply showed that their client had gone.
The window now also shrinks while *all* writes are very late, and that head answers 90.1 to 90.3%. The test has that rate again.
It cannot do much better: a FIN proves nothing, so each of the test's 960 closes costs one write, which leaves 90.4%.

That had a price, which thirty minutes of `real-saves` then showed. For about five seconds the shared disk's syncs took up to 170 ms, so every write was very late, and the window shrank.
But while syncs are slow, the rate is the window over the latency. A queue grew in front of the window, and writes waited 2.9 s. (The stall is measured; that the window shrank in it is reasoned.)
So at a local head only the wait *to be run* now counts toward shrinking below the usual size (`330a948`). The slow head still answers 90.1 to 90.3%, and `TestTheWindowDoesNotShrinkForSlowCommits` fails without it.
A window of the usual size still limits the rate in such a stall, and `real-saves` has not had its thirty minutes again.

## Overload is still a miss

On the drill's nodes of one thread, purchases have a p99 of 70 to 150 ms, and reads of 10 to 22. The window stays near its usual size, and is not the cause. The thread is:

- A collection marks for 30 to 38 ms, and takes a part of that thread meanwhile. A write passes five nodes, each of which collects every second or two.
- A system call that blocks, such as a sync, keeps the thread until Go's monitor takes it away. That looks only every 10 ms, and must see the call twice. So a slow sync stops the whole node for up to 20 ms.

| A flood of 5 s (measured, two each) | Read p99, ms | Purchase p99, ms |
|---|--:|--:|
| As it is | 15 and 11 | 87 and 79 |
| Collections only at a heap of 1.5 GiB | 5 and 12 | 47 and 61 |
| A patched runtime, whose monitor looks every 200 µs | 12 and 11 | 66 and 58 |
| Both | 6 and 5 | 44 and 37 |

Neither can ship: one breaks the bound on memory, and the other needs a Go of our own. Making less garbage is the way that is left. A node with several threads has others to go on with (reasoned).

In five runs of the drill the flood got no error. The DROPPED and TIMEOUT that it prints all came after the flood's end, when the generator closes its connections on its own backlog. The drill fails on any earlier one.
