# When a node batches its work

[The architecture](../docs/design/architecture.md) says that a busy node batches. This file has the thresholds, and says where each was measured.

## Writes

In each round of 5 ms a node has one exchange with its peers, and one sync ([schedule.md](schedule.md)). Rounds outlast the load by about half a second
([links.md](links.md)). A node that has had no sync of two entries for 0.25 s does not try them.

From format 9 on, the messages for one peer share a frame (`peer/packed.go`). The peer runs them in groups of 16, and first fetches the memory
that a whole group will need (`node/ahead.go`, [write-path.md](write-path.md)).

A round begins with an *exchange*. The replicas hear of the last sync, and make its keys dirty. Their marks and the new entries leave in one packet
for each peer, and the tails' commits come straight back. So a key is dirty for one round trip. The next sync begins a third into the round, or [later if the peers are far](schedule.md#a-later-sync), when
all members have those entries. Until then, new entries leave once a beat (`peer.Pace`). The replicas of a line hear of a sync at once, and so do all if it has missed its exchange.

A shared connection that brings only writes is read once in a round, just before the exchange, so that its writes run together.
Commits, questions to the tail and lease messages never wait for a round. A caller who waits for each reply never waits for a beat, unless its
pipelines are long and vary in size. Many connections that each send little are read at intervals of up to 1 ms.

## Reads

[read-path.md](read-path.md) has the design and costs of gathered reads. This is how a pipeline of reads of a hot key meets the tail's standstill (R6):

```mermaid
sequenceDiagram
    participant C as Client
    participant P as Pipeline
    participant R as Replica
    participant T as Tail
    T->>R: Answer: the commit point, which will not move for 10 ms
    C->>P: GET hot, 128 times
    P->>R: Admit? Yes, they arrived within that time
    P->>C: 128 replies, in one write
    C->>P: GET hot, 128 times
    P->>R: Admit? No, the time is up. Await
    Note over P: After a second such read, it leaves the rest unparsed
    Note over T: Commits what has gathered, and stands still again
    T->>R: Answer: the new commit point, and 10 ms more
    R->>P: Ready
    P->>C: 128 replies, in one write
```

## Input

[event-loop.md](event-loop.md) says why clients are tasks of one loop, and [one-loop.md](one-loop.md) says why links are.
On Linux a busy node lets some input wait ([loops.md](loops.md)):

| Clients | When their input is read |
|---|---|
| Wait for each reply, and send often | At once |
| Are many, and each sends now and then | At intervals of an eighth of a connection's usual silence, and at most 1 ms |
| Keep sending while they are owed replies, or send batches of 8 or more that vary in size; 10,000 requests a second or more together | Every 0.625 ms, unless a trial shows that this costs them a tenth of their rate |

The chains' messages never wait. A link on which another node forwards requests counts as one client.

While only clients of the last kind are queued, [one thread does most of the work](lone-leader.md), and dirty reads go first.
A second thread joins for a backlog of 250 µs, or when the first misses a poll.

## Maps

A map has an entry for each chain, and shares the unchanged ones with the map before it. A node leaves other chains' entries packed until it
needs one (`view/entry.go`). The manager puts a node's whole report together again from the differences ([thousand-nodes.md](thousand-nodes.md)).
