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

## At full size

Measured on a quiet machine of 32 cores, with the folders in memory and nearly no data. Each node had two threads and a lower priority than the managers.
The clients and the checker shared those cores. Each row gives all three runs.

| | Target | Measured | |
|---|---|---|---|
| From the first process until all chains are whole | 2 minutes | 13.9, 14.6, 15.7 s | Six later starts took 13.2 to 22.3 s |
| Memory at rest, with the files and the kernel's | 60 GB | 35.1, 35.1, 35.2 GB | The processes' own peaks added up to at most 42.5 GB |
| An idle node, at the median | 2% of a core | 1.2, 1.2, 1.3% | The busiest took 1.5% |
| The three idle managers together | 1 core | 0.67, 0.69, 0.71 | |
| Writes resume after a node's death | 1.5 s | 1.08, 1.08, 1.11 s | |
| After a zone's death, on all 16,384 chains | 5 s | **5.97, 6.26, 6.5 s** | **Missed.** All were whole in 27 to 36 s, and each record held |
| After the moment, from the managers' start | 3 s | 2.33, 2.63, 2.71 s | 378 to 410 chains were half told. **Two records held, and the third is undecided** |
| The status, at rest | 1 s | 0.26, 0.31, 0.33 s | **1.0 to 1.4 s** just after the zone's death |
| The page's data | 1 s | 0.12, 0.13, 0.13 s | **0.8 to 1.7 s** then |
| `CLUSTER SLOTS` | 1 s | 17, 23, 46 ms, for 0.85 MB | **1.0 to 5.1 s, for 3.7 to 3.9 MB** then |

The third run of the moment was stopped by our limit of 100 s, during its final audit, on a host that kept the cores waiting for 60 s in all.
Its checker then failed on 110 of 4,486 transfers that it had last seen pending, on marks and balances that did not match their known outcomes, and on a ledger that it had not read.
An audit that is cut short gives just that. But they may also have been pending 40 s after the majority's return, and the record was not kept.
One more run, of `5bd5d478` and with no limit, held on every claim: 491 chains were half told, writes resumed in 2.25 s, and all 2,848 transfers that began had ended. That does not decide the third.

**The machine has little to spare, and overload feeds itself.** Idle nodes take 12 of its cores. Nodes that are starved call each other silent, and each removal makes more work.
The three runs of the moment had 0, 950 and 3,600 removals from chains beyond those of the victims, and the zone's had 600 to 1,400. Whether real machines stay calm was not measured.

### What failed on the way

- **The first start took 40 s, and 30 more to settle.** All first views were issued at once. Starved nodes lost their leader and asked each other for views, so each unpacked all 16,384.
  Now the planner starts about 2,000 chains at a time, and an answer has at most 512 views. The two were not measured apart.
- **The first moment never began.** Its probes, 902 at two writes a second, filled the machine. The harness now has about 615, at one write a second.
- **Arbiters.** In that run, 8 deaths had a fifth of the nodes' CPU go to asking 18 arbiters eight times a lease. For a zone that would be 40 cores (extrapolated).
  Above 64 nodes a request is now repeated three times a lease, and it is packed.
- **Then the moment failed in three runs of three,** with 8,000 to 11,000 removals and a node that did not answer for 2.5 s. Two causes were reasoned, and mended together.
  Untold nodes were passed the same 490 views four times a second. And the drill asked 500 nodes about 615 chains in a tight loop, where only members' answers counted.
  A large cluster now passes views on at about 64 a second for each node. So if a whole zone's views reached only outsiders before an outage, they would take minutes to spread.

### Not done

- A stock client fetches all of `CLUSTER SLOTS` after a failover, and that is megabytes while a zone is away.
- Once chains have split, each node rewrites its summary of all chains' slots at each step of a move. No split was run at this size.
- `SCAN` and `DBSIZE` unpack every entry on the node that serves them, which takes about 15 MB.
- A change to any node's address sends all 1,000 again, which is about 100 KB for each node.
- The zone's death was not profiled at full size. On 111 nodes no part stood out.
