# One budget for all clients

**This design has given way to [fair shares](fair-shares.md),** which stream large replies and refuse nothing. What follows is its history.

## The problem

Forty connections that each asked for four replies of 100 MiB, and never read them, took a node to 12 GB. There were limits,
but each was checked after a reply had been built, and let every connection hold one more. A connection that waited for its client
also kept its reply where no limit counted it. Half-received requests, and replies to writes, had no limit over the node at all.

## Options (reasoned; only the last was built)

- **A lower limit for each connection.** With 10,000 connections it would have to be 25 KiB, and one value may be 1 MiB.
- **One budget, and wait when it is spent.** Clients that never read then keep it, and nobody else gets a large reply.
- **One budget, and disconnect the largest holder**, as Redis does with `maxmemory-clients`. The largest may be a client that has just
  asked for much and is reading it as fast as it can.
- **One budget, and disconnect by bytes multiplied by the time spent waiting for that client** (`internal/server/resp/budget.go`).
  Requests that wait for a chain never count against their client.

A reply's size is unknown until its read has run. So the read sees the state through a meter, which reserves room for each value
and ends the read when there is none (`internal/server/pipeline/meter.go`). The first 64 KiB need no reservation, so an ordinary read never touches the budget.

## Measured

A node's peak resident memory in MiB, in `TestClientsCannotTakeANodesMemory`, one run each on a busy machine. The cache is 32 MiB.
The test stops as soon as it sees more than 1,500 MiB, so those figures are not the peak.

| Clients that never read, or never finish | Before | After |
|---|---|---|
| 40, with four replies of 100 MiB each | over 3,513 | 720 |
| the same, forwarded: the larger of the two nodes | over 1,713 | 633 |
| the same, behind a write | other clients' writes were refused | 708 |
| 400, with 100 replies of 1 MiB each | 910 | 794 |
| 40, with 100 writes each that return 1 MiB | 802 | 536 |
| the same, forwarded | 1,350 | 503 |
| 500, with half a request of 4 MiB each | over 2,223 | 588 |

## What went wrong

- **256 MiB of live bytes is three or four times as much process.** A reply is copied as it grows and again into the output buffer, and Go collects the old copies
  late. With the budget alone the first row was 1,385 MiB. My explanation (reasoned) was that forty reads each built a part of their reply
  and were then refused. Building one huge reply at a time brought it to 1,016 MiB.
- **A bound on memory is not a bound on time.** A read behind a write runs at the head, in the chain's one sequence of writes. With the budget
  alone, the third row still had other clients' writes refused. Such a read now gives up at 2 MiB, and runs again as an ordinary read.
  Under the race detector, 160 such attempts still cost another client an INDOUBT, so a connection now makes only one.
- **A node went on building forwarded replies that nobody waited for.** Under the race detector that kept another client's large read
  out for over a minute. A read that is past its deadline is no longer tried again.
- **Growing a huge buffer stalled the node.** On a busy machine, another client's small write once got INDOUBT in the first row. The likely cause
  (reasoned, not traced) is that Go cannot interrupt a copy of 100 MiB, so the garbage collector's pauses wait for it. A reply that outgrows
  4 MiB now starts again in a buffer four times as large. That also brought the first row down to the table's figure.
- **Separate links for clients with large replies showed no gain**, and were taken out again. In the second row, another client's slowest small
  write and read took 327 and 523 ms with them, and 179 and 319 ms without (measured, two runs each).

## Not solved

- While huge replies are being built, other clients' small requests can still be slow: the slowest took 0.2 to 1.1 s in these runs, on a machine with more work than cores.
- Links have no flow control for each client. Large forwarded replies delay other clients' forwarded requests to the same node, and gigabytes
  of them could make those time out (reasoned). Requests that are not forwarded do not wait for them.
- Replies are built whole. Streaming them from a snapshot would remove the copies, the meter and the limit of 128 MiB.
- A connection's read buffer of up to 64 KiB is counted only while it holds part of a request, and the first 32 KiB of its queue are not counted.
