# Requests' paths through the code

[The architecture](../docs/design/architecture.md) gives the outline. This file names the calls, for someone who changes them.
Unlike the rest of the journal, it describes the present: change it with the code.

These interfaces join the layers, so a jump to a definition often ends at one of them:

| Interface | Is called by | Is implemented by |
|---|---|---|
| `backend.Replica` | the pipeline | `replica`, in [`node/replica.go`](../internal/node/replica.go) |
| `chain.Write`, `chain.Read` | the protocol, to run a request and to say that it is done | `call`, in [`pipeline/write.go`](../internal/server/pipeline/write.go) and [`localread.go`](../internal/server/pipeline/localread.go) |
| `chain.Host` | the protocol, for the disk and the network | `host`, in [`node/replica.go`](../internal/node/replica.go), and the simulator |

## A write

This is a purchase, on the node that is its chain's head. [protocol.md](../docs/design/protocol.md#writes) draws the same write along the chain.

```mermaid
sequenceDiagram
    participant C as Client
    participant S as server.conn
    participant P as pipeline
    participant R as chain.Replica
    participant D as store
    participant N as Other members
    C->>S: TXN
    S->>P: Parse, Submit
    Note over P: The call joins the reply queue and its slot's lane
    P->>R: Write, under the replica's lock
    R->>P: Execute, against the newest state
    Note over P: command.runTxn looks up the request ID, and runs the steps if it is new
    P-->>R: The effects. The call keeps the reply
    par The disk
        R->>D: Host.Append
        D->>R: Synced
    and The chain
        R->>N: Append, with the entry
    end
    R->>N: Its mark, to the tail
    N->>R: Commit, from the tail
    R->>P: Done, which wakes the connection's task
    R->>D: Host.Apply
    S->>P: Advance, Flush
    P->>C: The reply, after those of earlier requests
```

1. **Parse.** The connection's task parses the request, and gets its [shares](../docs/design/architecture.md#fair-shares) of memory and of the disks.
   It adds an `FCALL`'s library to the request (`server/bind.go`), so no other node need know the function.
   A node that is not the head forwards the request, or answers `MOVED` ([commands.md](../docs/use/commands.md) says when). If the keys
   are not in memory, a disk reader fetches them first, so that the head never waits for the disk under its lock.
   The calls are `conn.dispatch`, `serveData`, `Pipeline.Submit`, `advanceLane`, `startNext` and `sendToHead`. The writes that
   came together then go to their heads together (`handOver`), so that they wait for memory side by side.
2. **Run.** `chain.Replica.Write` calls back to `call.Execute`, which runs the request against the committed state plus
   the head's uncommitted effects. It takes single fields out of the cache (`store.Underlay`).
3. **Log.** The effects become an entry. One of them stores the receipt, from which a retry gets the same reply. The entry
   goes to the write-ahead log and to the other members side by side (`logEffects`, `forward`).
4. **Sync.** Each node syncs one log for all its chains. Each member then sends its mark (W3) to the tail, or between regions to the next member (`Synced`, `passMark`).
5. **Commit.** The tail commits and tells the others. Each replica applies the entry in memory, and the changes
   [go to the tables later](../docs/design/storage.md#a-write).
6. **Reply.** At the head, `releaseReplies` and `call.Done` wake the connection's task. That runs `Pipeline.Advance`,
   `settleFirst` (which asks `Lane.Decide`), `finish` and `Flush`.

On a quiet node each step follows at once. A busy one keeps to [a schedule](../docs/design/architecture.md#the-schedule).

## A read

A connection splits up to 32 requests of its input into a `pipeline.Batch`. The reads among them go from the input's bytes to the
output's, and wait for memory side by side:

1. Each read prefetches its key's place in the cache, then its record's index, and then the part that has its field.
2. Each asks its replica's `Gate` whether the key is clean, and is answered from the cache's own bytes (`store.Glance`).
   The common reads are rows of data (`command/rows.go`), and need no request object. A large value goes from its file straight to the output.
3. One reading of the clock checks the lease for them all.

Whatever is unusual takes the general path in its turn, and the batch goes on behind it: a write, a script,
most errors, a key that is dirty or not in memory, or a deadline that may have passed.

A clean read thus takes no lock of the replica's, and wakes no other goroutine. A read that needs the disk goes to a disk reader.
A reply of over 64 KiB is made outside the event loop.

A read of a dirty key becomes a `call`, as a write does, and waits in `chain.Replica.Await` while the connection goes on.
It waits for the commit, or for the tail to say its commit point (`chain/answer.go`; [the details](protocol-details.md#a-dirty-read) draw this).
`call.Ready` then brings back a ticket, and the read itself runs in the connection's task, in `runRead`. A pipeline's dirty reads
wait side by side. A hot key is always dirty, so its tail pauses its commits, and one answer serves 10 ms of reads (R6).

The Go client reads on a connection that [never waits](../docs/use/commands.md#connections), so a dirty read holds up no clean one.
A read that takes three times the median, and 2 ms more, goes to a second member too, for at most a tenth of the reads (`client/late.go`).
`internal/net/near` [chooses the members](../docs/run/scaling.md#memory) that it reads from.

An `XREAD BLOCK` is a series of such reads, of which the client gets only the last (`server/blocked.go`). Between them it waits
for a hint, which `server/wake` gives when a member applies an entry to the stream. Hints carry no data, so a lost one costs only time.

## Fair shares

A connection that has used up a share is not read until it has some again, and TCP slows its client.

| What is shared | How | Where |
|---|---|---|
| Time | A task gives way after about 250 µs. Tasks that use all of that share half of the event loop | `eventloop/queues.go` |
| The disks | Clients take turns at a node's window of writes under way, small and large writes apart, and light clients bypass it. The window grows while light clients are served in time | `throttle/window.go` |
| Memory | A reply queue gets a share of what is free. A large request or reply claims its memory whole and in turn, a streamed one piece by piece | `resp/budget.go`, `pipeline/limits.go` |
| A link to another node | Each forwarded request brings credit for its reply. A request that needs more is paused, and the link goes on | `forward/wire.go`, `pipeline/link.go` |

A reply's size is unknown until its request has run. So each request runs with some room, and has no effect if it outgrows that room.
It runs again when it is first in its connection's reply queue. A write then gets the room that it needs. A read makes its first MiB,
then streams at its client's pace, or [to disk](spools.md) once it pins too much of the store (`pipeline/spooler.go`).

A client that loses patience closes its connection, and sends its requests again on another. So when a connection breaks,
`Pipeline.abandon` drops its work that has not begun, and tells the heads to which it has forwarded some.

## A failover

[The details](protocol-details.md#a-failover) draw a failover along the chain, and the protocol has [one in a manager outage](../docs/design/protocol.md#what-follows-during-a-manager-outage).
This is its path through the code, once the asks for leases (`chain/pairs.go`) have found a member silent. Writes resume one lease after it fell silent,
or as soon as the next view opens if its watcher has proven an exit (`sys/exit`). Meanwhile a read waits if it must. Only with no leader is one refused for holding up a pipeline.
The Go client, and nodes that forward, give up on that member as soon as they see the view.

```mermaid
sequenceDiagram
    participant R as chain.Replica
    participant S as control.Session
    participant M as Leading manager
    participant P as plan
    Note over R: Tick finds a member silent
    R->>S: Host.Changed
    S->>M: The node's report
    M->>P: Next, with the views and all reports
    P-->>M: A view without that member
    Note over M: Raft commits it on a majority
    M->>S: An update to the map
    S->>R: The new view, through node.onMap
    Note over R: It adopts the view, and passes it on with its messages
```

## Reports and maps

Nodes and managers send only what has changed, and [cells](../docs/run/placement.md#cells) bound each node's peers however large the cluster is.
[The journal](thousand-nodes.md) has the costs with 1,000 nodes and 16,384 chains.

- **A node reports** three times a lease, and when something changes. It sends the replicas that differ from its last report, or else a heartbeat (`control/report.go`).
- **The manager sends** each node the changed parts of the map (`control/patch.go`). It does so at once if a change names that node,
  and otherwise within 250 µs for each node of the cluster. The node steps only the replicas of the changed chains.
- **A node builds a client's routes** when a client first asks for them. The Go client fetches only the pages that have changed (`near/pages.go`).

## Threads

| A node's goroutines | How many | What they do |
|---|---|---|
| The event loop's workers | one, and under load up to one for each core | read requests, answer clean reads, run writes at the head, write replies, and deliver the peers' entries, questions and answers to the replicas |
| Detached tasks | one for each connection that has to wait | a TLS handshake, a login, a scan, and the unread replies of a client that reads slowly |
| Disk readers | twice 32, and 4 | run the reads that miss the cache, on a share of the cores, fetch the keys of writes that do, and make large replies, whole or in pieces |
| The log's writer | one | writes and syncs the log, and tells the replicas unless that waits for [a round](../docs/design/architecture.md#the-schedule) |
| Links | a few for each peer that is in use | deliver its lease messages, which no client may hold up, and send what the socket would not take at once |
| The ticker | one | renews the leases with each peer, and ticks the replicas that are awake, which ends their overdue requests |
| The background | as needed | write-backs, compactions, snapshots, long writes, and the streams to the managers |

A connection has no goroutine. It is a task of the node's event loop, which runs it when its socket has input or one of its requests
has an outcome. One thread serves all connections until it is 80% busy, and then others join it. A task that has to wait leaves the loop
first. The link that brings a peer's entries and answers is a task too, so a commit reaches its client without waking a thread.

A replica has no goroutine either. It is a state machine behind a mutex, run by whichever goroutine has an event for it. That goroutine
also applies what has committed. Nothing that it calls waits for the network or for a sync.

No request may delay another chain's leases. So long writes run, large entries are applied, and a learner's old entries are read, outside the lock.
The links, the log's writer and the ticker serve every chain, and so never wait for a replica's lock. If it is taken, they leave their event in the replica's mailbox.
