# Reports and maps for 1,000 nodes and 16,384 chains

[Leases for pairs](pair-leases.md) made an idle chain cheap, and [cells](cells.md) made the planner's round cheap. This entry has the rest:
what passes between nodes, managers and clients, and the runs at full size. `picket-lab scale` repeats them.

## The problem

On `f1a3a4a`, such a cluster had taken 100 GB before it was ready. Reading the code showed these costs, each of which follows the cluster's size and not the work:

- Each change of the map had every node copy 5 MB of assignments, sort the layout, and step all its replicas.
- Every node walked all 16,384 rows to find its own 82 replicas, at each tick and each report.
- Any change to a node's report sent all its replicas.
- A zone's death is one Raft entry of 9 MB, and then a second, and every node decoded 7 MB of JSON for each.
- With no leader, each node sent 16,384 numbers as JSON four times a second.
- `CLUSTER SLOTS` was 9 MB, and the Go client fetches it up to 20 times a second during a failover.

On one machine of 32 cores, a millisecond of work on every node is 31 ms of the whole machine. That was the yardstick.

## Maps

| Option | |
|---|---|
| Send each node only its own cell's views, and routes for the rest | Reasoned. It needs a second kind of map. V3 has any node pass any view on, a witness checks an asker against the newest view (L6), and a node with an old copy must hear of a chain that does not name it (C4) |
| Share unchanged assignments by pointer | Reasoned. No copying, but still 8 MB on each node, and all the decoding |
| **Every node has every chain, packed until it is needed** | Chosen. No rule changes. An entry takes about 200 bytes, so a map takes 3 MB |

Members and learners are packed by hand. The rest of an assignment is JSON that most chains share, so it is sent once, and a new field needs no code.
A view, its orders and its slots each have a version of their own, so the second wave of a failover sends no members.

A node's work for one update (`BenchmarkUpdate`, one run on a busy machine). Both columns share the unchanged entries, so this is the gain of packing alone:

| Chains changed | As JSON | Packed |
|---|--:|--:|
| 82, for a node | 34 KB, 0.85 ms | 5.7 KB, 0.13 ms |
| 16,384, for a zone | 6.9 MB, 145 ms | 1.2 MB, 5.4 ms |

So a node still gets about 70 bytes for each change anywhere, and copies one pointer a chain for each update. A tree of pages would save that 0.1 ms, which is about what the wake-up costs.

A node now steps only the replicas whose entries changed. The simulator still tells each replica of every map. With that changed to match, 2,000 seeds passed.

## Reports

A stream is in order and ends at its first loss, so a report can be sent as its difference from the last, and the manager puts the very same report together.
Replicas are compared as JSON: a comparison of structs would miss a change behind a shared pointer. Bytes and load already travel apart, once a second.
A node still asks each of its replicas three times a lease. That is about 5% of an idle node with 82, and it keeps a heartbeat's meaning exactly.

## Raft

A binary encoding would be a second stored format for every record. So the JSON stays, with one change on each line, which `f1a3a4a` reads too, and which all cores can share.
The entry of a zone's death takes 153 ms to read whole, and 81 ms by lines on four busy cores. From format 9 it is also compressed, from 9.3 MB to 0.9 (`BenchmarkLargeEntry`).
At full size, a manager's log took 8 MB and its snapshots 3.

## Clients and people

Above 1,024 chains, `CLUSTER SLOTS` merges neighbours that have the same head and members. That gave 2.8 MB at first, and 0.85 MB once the planner gave each node one run of chains.
Repairs break runs up: on 60 nodes, a zone's death took it from 164 KB to 257. Smaller clusters keep a range for each chain, since a released `picket bench` counts them.
A stock client can only fetch all of it. The Go client sends a digest for each of 64 pages, and gets those that differ. Digests, unlike versions, suit a client that asks another node each time.

The status is 4 MB. A command asks every manager, and each follower fetched it from the leader again, so followers now leave that out unless the leader does not answer the command.
The page gets a count for each cell, and the chains of one.

The limit of 32,768 chains in a cluster's life stays, with its error. The store takes an ID's top bit, so more would change every key on disk.

