# How entries travel, and who runs a replica

Two choices that were made on reasoning first, and then built the other way to check.

All figures are **measured**: 400 chains on five nodes and the generator on one 32-core virtual machine, the four
builds in turn, three rounds, a new cluster and new players each time, every ledger correct. Peak is 625,000
operations a second for 12 s. Light is 2,000 a second for 3 s, so about 230 writes a run.

| Build | Peak: operations per CPU second | Read p99, ms | Write p99, ms | Light: write p50, ms | Light: cores |
|---|---|---|---|---|---|
| **Kept:** side by side, no goroutine | 40,800\*, 45,100, 44,300 | 64\*, 3.7, 4.1 | 40\*, 13, 14 | 1.64, 1.71, 1.42 | 0.62, 0.66, 0.55 |
| Sync hop by hop (03f0e42) | 41,200, 41,600, 41,100 | 4.9, 4.3, 4.7 | 33, 29, 35 | 2.84, 2.67, 2.41 | 0.59, 0.62, 0.57 |
| Four shared loops (56f8086) | 42,000, 41,900, 42,500 | 4.8, 4.5, 4.1 | 14, 14, 13 | 1.71, 1.79, 1.76 | 0.73, 0.80, 0.79 |
| A goroutine for each chain (ea3f7dd) | 39,800, 40,300, 40,400 | 7.2, 6.5, 6.7 | 18, 16, 18 | 1.94, 1.82, 1.72 | 1.17, 1.07, 1.08 |

\* The first run on a newly started machine, which was slow for every build that we put first; see [cpu.md](cpu.md).

## Side by side, or hop by hop (W2, W3)

Forwarding an entry only once it is synced needs no separate durable mark, and so a third fewer messages. A
prototype had put the mark's cost at 50% more CPU, and I expected hop by hop to win on CPU and lose on latency.

It lost on both. Marks ride in writes that a busy link was making anyway, so dropping them saves no system call.
Why it costs *more* I did not measure; my guess is that a key stays dirty for five syncs instead of one, so more
reads ask the tail. It also misses the 25 ms limit for writes.

## No goroutine, shared loops, or a goroutine each

A replica is a state machine, so something must keep its events in order. A goroutine with a channel is the usual Go
answer. The alternative is a mutex, with the event run by whoever has it: a connection, a link, the syncer.

The mutex won by 5% over shared loops and 10% over a goroutine each, and at light load uses about half the CPU of
the latter. Every hand-off copies a message and may wake a thread. The loops were built plainly, with a closure for
each event, so a careful version could close some of the gap.

What the mutex costs: a head that reads from a slow disk holds the lock, and a link's reader can wait behind it. That
showed under overload, and is why lease messages have their own link ([overload.md](overload.md)).
