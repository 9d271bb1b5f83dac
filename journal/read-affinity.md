# The Go client reads a slot from one member

## The problem, and how I knew

[With five replicas](idle-players.md#measured) a login cost 4.1 to 4.3 reads of the disk, and on one node 1.3. I had blamed eviction. But the clients drew a member for each read.
A login's 7.5 reads then reach 5 × (1 − 0.8^7.5) = 4.06 members, and each fetches the whole player. For the same reason every active player was cached five times, which made the sizing 70 GB.

## Options

Only the last was built. The others are reasoned.

| Option | |
|---|---|
| Smaller items in the cache | Keys, headers and slots are about a quarter of a player. Halving them would give 61 GB, and every hit would pay |
| A member forwards its misses to one that has the player | It would help any client. But that player's reads would then cost a hop for good |
| Read from the head | One copy, but two reads in three cross zones, and a hot key has one node |
| **Rendezvous hashing of the slot, among the members that the client would use anyway** | Clients of one zone agree without talking. A node that leaves moves only its own slots |

A slot is spread as before once a client reads it 32 times within 4,096 reads and a second. By the count alone, each player of a server with a hundred would have been hot.

## What it gains

`cold-logins` with `--read-from near` ran with two sizes of cache side by side, on 16 cores each of a machine of 32: 50,000 players, 150,000 operations and 1,200 logins a second, for 7 s, once.
The cores waited 60 s for their host. Both ledgers were correct.

| Cache | Operations a CPU second | Read for each login | Read p99 | Write p99 | Logins' p99 |
|---|--:|--:|--:|--:|--:|
| 16 MiB, about a tenth of the data | 27,600 | 6.1 KB | 5.5 ms | 398 ms | 126 ms |
| 2 GiB | 37,700 | 0 | 5.3 ms | 398 ms | 4.4 ms |

Five nodes now read about what one does, where earlier runs read 29 to 33 KB. But at this size Pebble's own cache can hold most blocks, and no run without the change stood beside it.
**73% of the work misses the aim of 75%, and neither cluster kept the limits.** In every second a bare `fdatasync` took over 10 ms, and up to 171.
A first try with 130,000 players ran out of time. Its writes had a p99 of 0.9 to 1.8 s with either cache. The disk was not probed, so that it stalled is a guess.

**The memory is calculated, and not measured:** a player is cached by the head, and by one member of each zone that reads it. That is 1.8 to 3.4 copies, or 25 to 48 GB against the aim of 60.
A client that reads from any member at random still needs 70. So does `picket bench`, unless it is given `--read-from near`.

## What it costs (reasoned)

- When a node fails, its players are cold on the members that take over.
- A key that a thousand clients each read 30 times a second is hot to none of them, so one member of each zone serves it.

## Zones and misrouted reads, in detail

- A node's zone is `availability_zone` in `HELLO` and `INFO`, as in Valkey 8. In `CLUSTER SLOTS` it is
  `availability-zone`, beside the node's `region`.
- A node that forwards a read prefers a member in its own zone, and leaves one that has been silent for 0.6 s.
- A read on a replica's port is not misrouted, and gets no `MOVED`, if the node is in any chain with the same head. Some
  clients keep one list of replicas for each master.
