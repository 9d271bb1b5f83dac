# The client pipeline

The reply queue and the lanes are as described here, and are now in `internal/server/pipeline`. The two goroutines, the streaks and
the copied replies have since given way to an [event loop](event-loop.md), and the lanes' order is now [a pure state machine](refusals.md).

## The problem

One connection carries clean reads, which take under a microsecond, among writes and dirty reads, which
take a millisecond, or 1.4 s on a chain in trouble. Replies must keep their order, each slot's commands
must take effect in order, pipelined writes must share syncs, and everything is answered within 1.5 s.

## Options (reasoned; only the last was built)

- **One request at a time**, as in redcon's handler loop. Each pipelined write pays for a sync of its own,
  and ten requests to a stuck chain take 14 s.
- **A goroutine for each request.** Every clean read pays for a hand-off, and order within a slot still needs a mechanism.
- **One queue, drained in order by a second goroutine.** This was the plan. But a write that waits for an earlier
  read of its slot then waits for everything before that read too. One stuck chain would use up the time
  of other chains' writes, and whole chains must see no error while another fails over.
- **A reply queue, and beside it a lane for each slot with unfinished requests** (`internal/server/pipeline/lane.go`).
  Order of effect is the lane's business, and order of replies the queue's. A clean read on a slot with no
  lane touches neither. Both goroutines work under one lock, taken once a batch, so the rules are sequential code.

## Measured

`go test -run '^$' -bench . -cpu 1 ./internal/server`, on a 32-core virtual machine that was busy with other work.
Ranges are of three runs. The replica is a fake over `kv.Memory` that answers an Await at once, so these
are the server's own costs, without the store or the round trip to the tail.

| A GET | No kernel, batches of 32 | Over TCP with the client on the same core: batches of 32 | one at a time |
|---|---|---|---|
| clean | 0.34 to 0.38 µs | 0.94 to 0.99 µs | 18 to 19 µs |
| dirty, sharing an Await | 0.65 to 0.67 µs | 1.1 to 1.2 µs (two runs) | 20 µs |
| dirty, and identical to the one before | 0.17 to 0.19 µs | 0.89 to 0.90 µs | |
| forwarded over an in-memory pipe, both nodes | | 1.4 to 2.3 µs | 29 to 32 µs |

No local read allocates. An idle connection that has read and written holds 15 KB, the client's end included.

Sharing an Await alone left a hot key at about 78% of its clean rate over TCP, against an aim of 90%. The
profile was flat: a second parse, a copy, the pool. So a read that is identical to the waiting one just
before it, from the same read of the socket, now gets a copy of that reply. That is safe for R3's reason:
both had arrived before the Await was made. It helps only runs of identical reads. A hot key's reads that are
mixed with others still cost 0.3 µs more each than clean ones.

## Choices that went with it (reasoned)

- **A request that is turned away starts again with all that are behind it in its lane**, unless one of those
  is a write that may have taken effect. Then it gets TRYAGAIN, since a retry would reorder the two.
- **A link between nodes never reconnects**, and a lane uses one link at a time. So a write cannot be overtaken
  by a later one on a fresh connection while it is still unanswered.
- **A forwarded request follows MOVED, and tries the next member if one is unreachable.** During a manager
  outage a node outside the chain may never get the new view, but the members have it (V3).
- **MOVED goes only to a connection that has itself sent a cluster command.** Going by the client's host would
  reach more of a cluster client's connections, but also plain clients on that host, for which MOVED is an error.
  The others are forwarded until their client refreshes for its own reasons.
- **A MOVED reorders a pipeline**: the client sends that command again after the ones behind it have run.
  So only a request that arrived alone gets one, and its slot's next requests are MOVED too, for a second.
- **The output buffer is under TLS**, because a TLS write cannot be left half done and taken up again.

## What went wrong

- A node that was forwarded a write looked at its own view before it asked its replica, so a new head whose
  view lagged sent the write back. Now the replica decides. That change in turn made a direct connection's read
  inherit the MOVED of the write before it. Tests caught both.
- A write was INDOUBT as soon as it was handed to the socket, even if the socket took none of it. One run in
  several of the failover test hit that. Such a write is now routed again.

To see that the tests can fail, eleven rules of the lane, the link and the queue were broken by hand, one at a
time. The tests caught each.

## A silent head held up whole chains

In 3 of 21 runs of `moment`, the generator dropped an operation of a whole chain, late in an outage. I had put it down to writes that
wait out a failover at the head, and planned to make those give way. A log of every reply that took over 300 ms showed otherwise
(measured): heads refused at once from 2 s into each outage. But one node answered ten writes a second after 1.3 to 1.45 s, for all
ten seconds, with INDOUBT. All had been turned away once. One hot slot's lane had followed a stale MOVED to the head that was cut
off, and a lane keeps its detour for as long as it has calls (reasoned from the rate, and then shown in a test). Three changes:

- A detour ends when a call fails.
- A link sends no call until the other node has answered its greeting, so a node that was silent from the start puts no write in doubt.
- A member that knows its head to be silent does not forward to it. It holds the write for what is left of a failover, and after that
  refuses at once. Without this, a client with no cluster mode had its connection held for 1.3 s by each write to a chain whose head was dead.

`moment` then passed 20 new seeds in a row, twice. A node *outside* the chain still needs half a second to give up on a head that is cut off.

## Cold reads ran one at a time

A clean read runs on its connection's goroutine, which is right when it takes a microsecond. A miss takes about 33 µs of CPU (by profile), and on a
real disk far longer. With a million cold players, two connections to each node were full at 200,000 operations a second, with most cores idle.

The profile of a miss is flat: a sixth in the memtable, a sixth opening tables, and the rest in blocks and filters. So I left its cost alone, and made
misses overlap. Options (reasoned): ask the cache first whether a read would miss, which adds a lookup to every hit; have helpers only warm the
cache, which a full cache may refuse; or go by the clock, which the connection already reads for its turns. The last was built (`streak.go`, `readers.go`): after twelve
slow reads in a row, the next 256 go to a pool of 32 readers. Each becomes a call in its slot's lane, so order needed no new rule.

| `bench/measure million`, alternating (measured) | Read p50, ms | Read p99, ms | Operations per CPU second |
|---|---|---|---|
| Before, `714fa3a` | 1,261, 1,129, 2,494 | 3,774, 1,653, 2,836 | 12,700, 10,700, 10,100 |
| After, `02d1683` | 1.5, 2.9, 2.0 | 7.0, 10.5, 9.8 | 14,200, 12,900, 12,600 |

The host was busier in the runs before than in two of those after, which may account for the last column but not for the others. The limit of 5 ms is
still missed. Writes that miss still run one at a time on each connection.

## A stalled chain held up a link

Replies on a link between nodes kept their order, so a write to a stalled chain delayed every other client's forwarded
write to that node, for up to 1.4 s. Two ways out (reasoned):

- **A link for each chain** needs no new protocol. But five nodes with 400 chains would each keep 320 links for writes in place of four,
  and requests for different chains would no longer share a system call.
- **Numbered replies**, which was built. Both ends count the requests, and a reply goes out as soon as it is known, after its
  request's number. Order within a slot is the lanes' business at both ends, so it needed no new rule. The wire version went up.

Numbers alone were not enough: the other node also stopped reading a link that had 16 MiB of unanswered requests, which one
stalled chain can reach. A link is now held back only when the whole node is short of memory.
