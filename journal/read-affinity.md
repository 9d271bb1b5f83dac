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

**The memory is calculated, and not measured:** a player is cached by the head, and by one member of each zone that reads it. That is 1.8 to 3.4 copies, or 25 to 48 GB against the aim of 60.
A client that reads from any member at random still needs 70. So does `picket bench`, unless it is given `--read-from near`.

## What it costs (reasoned)

- When a node fails, its players are cold on the members that take over.
- A key that a thousand clients each read 30 times a second is hot to none of them, so one member of each zone serves it.
