# An event loop for clients

## The problem

With 64 connections to each node, `b028ebb` did 11,500 operations per CPU second, a third of what Redis did. In a profile, 37% was system
calls and 23% Go's scheduler. Each connection had two goroutines, nearly every packet woke a thread or two, and each read of a socket was followed by
one that found it empty. Around that had grown turns, streaks, held replies and four ways to share a hot read.

A connection is now a task that never waits: it takes in reports, starts requests, writes replies, and returns. That let three ways of running it be measured with the same code.

All figures here are from runs of 3 to 12 s on a 32-core virtual machine that other work kept at a load of 30 to 170. They rank designs, and no more.

## Three ways to run a connection (measured)

All are in `da22ecc`, chosen by `EVENTLOOP_DESIGN`, and `c6817d1` removes the losers. This is `bench/measure shallow` on twelve cores with 3,000 players
and almost no writes, so that the links between replicas do not hide the difference. One run each, or two, in thousands of reads per CPU second:

| | 64 connections a node: 35,000 a second | 100,000 | 300,000 | 4,000 connections, 150,000 |
|---|--:|--:|--:|--:|
| Before: a reader and a second goroutine | 22 | 32 | 78 | 43 |
| One goroutine for each connection, and no empty reads | 20 | 32 | 84 | 42 |
| `gnet`, four loops | 25 | 37 | | |
| `gnet`, one loop | 21 | 41 | 107 | 61 |
| Our loop, polling at once | 25 | 50 | | |
| **Our loop, polling at intervals** | **42, 36** | **59, 56** | **104** | **65** |
| Its median read, against polling at once | 0.8 ms, 0.3 | 0.7 ms, 0.5 | | |

**My wrong guess** was that the second goroutine and the empty reads mattered. Removing them gave nothing. The cost is the wake-up itself, and only
serving several connections for each one helps. One loop does that by itself once it is busy. Below that it has to wait for them, which is `coalesce.go`.

`gnet` is as cheap as our loop under load. It lost for other reasons (reasoned): it has no TLS, its number of loops is fixed where the best number
follows the load, and a handler cannot leave its loop, so a login or a huge reply would need a second kind of connection. Our loop is about 800 lines, which is the price.

A quarter of what is left is `sendto`, which on loopback includes delivering the packet. The scheduler is 14%.

With the usual writes, against `b028ebb`, one pair each. The new figures include the new store and the batching of writes in rounds, which landed at the same time:

| Thousands of operations per CPU second | 35,000 a second | 100,000 | 100,000, TLS | 300,000 | 4,000 connections | Pipelined, 400,000 |
|---|--:|--:|--:|--:|--:|--:|
| `b028ebb` | 12 | 25 | 18 | 75 | 29 | 70, with a read p99 of 40 ms |
| Now | 20 | 31 | 27 | 82 | 39 | 73, with 8 ms |

That is short of twice. A machine that is short of cores flatters the old build, which then batches because it is late. At 2,000 a second a median read took 0.19 ms against 0.28.

**What polling at intervals costs** (reasoned). One client that waits for each reply, on a node that many others keep moderately busy, waits up to a millisecond for each.

**A lost wake-up.** The leader hung in its first test. An event that is still on an epoll instance's ready list is not announced again when it is re-enabled, so `park` empties that list first.

## What went with the old design

- **Turns.** The leader parks in Go's poller after every time slice, which does what their pipe did. It [now](one-loop.md) does so only when cores are short.
- **Streaks and the store's permits.** The store now says whether a read needs the disk, and such reads go to one pool.
- **Held replies.** They saved a sixth of the writes to sockets, for a gain that was never told from noise, and delayed the replies before a dirty read.
- **Shared Awaits, repeated replies and crowds.** See [hot-keys](hot-keys.md#one-mechanism-in-the-gate).

Dropping the permits went too far. Large reads leave the loop, so nothing bounded them, and 400 at once starved a node under the race detector. Four now run at a time.
That alone did not cure it: a profile showed every read first copying its 1 MiB from the page cache in the loop, so a `Peek` now stops at 64 KiB.

## Shedding load

This was taken out in `853c66a`, since it reordered a connection's writes. See [fair shares](fair-shares.md).

Without it the excess waits in the sockets: offered more than it could carry, a node answered reads 5 s late. The hard part is to tell an overload from a bulk job, since both
keep a socket full. So a node sheds only when its own queue for a core or the disk has stood for 100 ms too.

This is `bench/measure overload` with five nodes on four shared cores, offered twice their best (measured, one run each, with 10,000 to 100,000 players):

| | Share of the best rate | Worst read p99 in the flood |
|---|--:|--:|
| Refuse whole batches while both queues stand | 53% | 2.9 s |
| The same, and stay overloaded for a second | 49%, 51% | 2.5 s, 0.5 s |
| An allowance for each batch, in which a write counts 24 | 63% | 0.8 s |
| And one turn for each such batch | 62%, 47% | 1.0 s, 1.7 s |
| And refuse before parsing (**kept**) | 66% | 1.2 s |
| And ration every full batch, queue or no queue | 45% | 0.9 s |

**The aim of 90% is missed**, and the queues took two to three seconds to clear. The last three steps are within each other's noise. Refusing whole batches shed reads and spared
writes, whose connections carry fewer bytes: reads got a tenth of the CPU. Writes still get more than their share, and this load sends each refused write again within milliseconds.
Refusing took a sixth of the CPU, most of it in parsing. In `drill overload`, where each node has one thread, the flood got 98% of the best rate.

Worth trying next: give the allowance by time rather than by batch, and let the head refuse writes when reads are being shed.

## Not solved

- A write that misses the cache reads the disk inside the loop. Other connections wait until a helper joins or the watchdog detaches it, 10 ms at most.
- A forwarding link under TLS cannot be polled, so it keeps a goroutine that reads ahead.
- `server` is 3,800 lines without its tests, against 3,338 at `b028ebb`, and that leaves out the loop and `auth`. About 550 lines of mending had come in between.
