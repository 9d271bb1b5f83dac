# A map whose ranges change: IDs, plans, routes, scans and the feed

[moving-slots.md](moving-slots.md) has the hand-over itself. This entry has all that surrounds it. Only the last two sections are measured; the rest is reasoned.

## The problem

A slot's chain was arithmetic on the number of chains, and IDs were 0 to N-1. Routers, scans, the feed's cursors, the arbiters' tables and a rebuild all relied on that.
Deleting the two functions had the compiler list most of it. It did not list the arbiters, whose table was sized by their briefing: a new chain would have got no promise in an outage. Reading found that.

## Where the ranges are kept

| Option | |
|---|---|
| One list of ranges in the map | Each move would send all of it to every node, and need a compare-and-swap of its own. Format 8 would need it left out |
| **In each chain's record** | Chosen. Updates and revisions go by chain already. A record with no range has its even share, so format 8's bytes are unchanged |

Each node derives a table of 16,384 IDs, 32 KiB, and keeps it from map to map. A lookup is one load. A binary search of 400 ranges would take nine branches that cannot be predicted.

Tables stay slices indexed by ID, and a retired chain leaves a small record for ever. Maps keyed by ID would save that, but put a hash on each request and each message, and touch every package.
The store uses an ID's top bit, so a cluster can make 32,768 chains: enough to grow to 16,384 and shrink again, twice. Wider IDs would change every key on disk.

Nodes store the records in their summary of the map, before they act on it. So a rebuild (M5) finds the ranges, and any move that a node has begun.

## Which splits and merges

Ranges that are exactly even for any N would shift almost every boundary: going from 400 to 401 would move half of all data. So only splits and merges are used.
Growing shares the new chains out by the widest part first. Shrinking keeps the boundaries that are nearest to even ones. Multiples come out even, and going back restores the old layout.
A chain that is to become many is halved by their number. That copies rows more than once, but takes six rounds from 400 to 16,384 where one piece at a time takes forty.

The plan is stored nowhere. Each round works it out from the layout as it will be once the started moves end, so a new leader or a new number needs no special case.

## Routing while the map is behind

The chains hand slots over with no manager, so the map may be wrong for a whole outage.

| Option | |
|---|---|
| The source names the target's head, as after a failover | Each request takes an extra hop until the outage ends. If that head dies, reads fail, since the asker knows only the source's members |
| Try both chains of a move that the map shows | A node outside both may not have heard of the order |
| **Pass the release on as a fact** | Chosen. It is in the MOVED that nodes give each other. A node adds it to its copy of the map, until the source's epoch shows that the managers have ended the move |

A lane changes its chain only while none of its calls is under way, so P1 to P3 hold as they are. Clients are still shown the managers' map.
Neither head of a move gives a stock client MOVED for its slots. They learn of the release some milliseconds apart, and go-redis gives up after three redirections.

## Scans

A cursor is a slot, so it survives. A page ends at the last slot that the replica serves, which it checks before and after reading. What a node covers now goes by slots, since `KEYS` may outlast a map.
`DBSIZE` cannot be right between a release and the new map, since clients add up the masters that they know. It waits for the map.

## The feed

A reader must find new chains, and must not pass an Acquire before it has had the source's last change.

| Option | |
|---|---|
| One cursor for each range of slots | Breaks every saved cursor |
| The source's page gives the new chain's first cursor | A program that saves only the cursors it began with would miss the new chain after a restart, with no error |
| The server holds the target's page back | It keeps nothing for readers, so it cannot know when to stop |
| **Each page has the count of chains, and what it must follow** | Chosen. A missing cursor means `FIRST`, which gives everything or `FELLOFF` |

A hand-over always begins a page, so no saved cursor can be past a wait that is still owed. `FIRST` skips the rows that a new chain copied: they may be larger than the feed, and would make every reader fall off.
A reader that does not say `MOVES` gets `RESHARDED` at the hand-over, on both chains.

## What a move costs clients

Five nodes, a manager and the load generator shared four cores of a noisy machine, with their data in memory. They carried 20,000 operations a second for 20,000 players,
at a p99 of about 5 ms for reads and 10 ms for writes. Then 32 chains became 64, which moved about 240 MB. Each row is one run, with the range of most seconds' p99.

| Pacing | It took | Reads, ms | Writes, ms |
|---|---|---|---|
| Batches of 256 KiB, at the rate of a replica's copy | 7 s | 130 to 310 | 280 to 410 |
| 64 KiB, and each byte charged twice for each member | 8 s | 35 to 100 | 80 to 290 |
| **Also one batch at a time on a node, and a rest as long as its commit** | 31 s | 10 to 30 | 25 to 70 |

No request failed in any run, and the ledger was right. In the last, the longest write of the split and of the start of a merge took 131 ms.
**That misses the aim of twice the usual p99:** it is about three or four times. The wait of the moved slots alone was not measured, and nor was a cluster with a core or more for each node.

The `grow` drill has ten nodes and three managers on those four cores, and adds and drains nodes too. In its last run, the writes' p99 of the median half second was 2.6 ms as usual,
11 ms while the cluster doubled, and 58 ms while it halved. The longest write took 293 ms.

**A wrong guess:** that the copies' pacer would do. It has a floor of an eighth of `--copy-rate`, and a moved byte costs ten writes where a snapshot's costs one. The cores were simply full.
A profile showed no hot spot but one: listing 512 keys for each batch of a few takes 8% of a node. [growing-under-load.md](growing-under-load.md) has what replaced this pacing.

## What the first runs found

- A node turned another member's `RESHARDED` into `UNAVAILABLE`, so an old reader would have retried for ever.
- redis-py 4 with `read_from_replicas` raises `IndexError` after a `MOVED` to a node that it does not list for the slot: it keeps its turn among replicas that it has just forgotten.
  Only never sending `MOVED` would avoid that. `reinitialize_steps=1` mends it, so the test and the manual use that.

## The format of PICKET SLOTS

`PICKET SLOTS <digests>` is `CLUSTER SLOTS`, less what the caller has. A range belongs to the page of 256 slots in which
it starts. The reply is a string with 16 characters of digest for each page, and the ranges of the pages whose digests
differ from those given. A caller gives an empty string at first. The Go client uses it above 512 ranges.

With over 1,024 chains, `CLUSTER SLOTS` lists neighbours that have the same head and members as one range.
