# A cold player: one fetch, by a directory, on a share of the cores

**Decision.** A miss goes from a directory in memory straight to its block. Only the head fetches a newcomer. Misses compute on a third of the cores,
and less while others want them. A read that a slow disk would serve goes to another member.

Every figure is from three cores of a machine whose other 29 were busy, with a load average of 30 to 80. The same build's figures differ by a factor of two from one minute to the next,
so compare only within a row. "Old" is `e1856781` with the bug fixes that followed it. The tables were in memory throughout: **no run read a real disk.**

## The problem

Measured on `e1856781`, on 6 to 12 cores:

- A cold login of three reads took 144 to 169 µs of CPU, and a warm one 17. Finding the player in Pebble was 28% of that, caching 17%, and the `pread` 1%.
- Through a client that reads from any replica, a login cost 4.0 fetches.
- Beside a crowd, 16 to 35% of the cached players' reads were late, and 71 to 95% of their writes. The 32 disk readers never waited, so the event loop queued behind them.
- Beside a disk that took 100 ms for each read, the queue grew for as long as the disk was sick.

## What a miss costs

One node with 600,000 players, 560 MB of tables and a cache of 32 MiB had one core, and 6,000 logins a second on one connection. Each cell is three spells of 0.7 s, in µs a login.

| Option | Old, in the same minute | With it | |
|---|---|---|---|
| Few readers at a time (below) | 111, 117, 118 | 110, 128, and 285 while it caught up | No gain by itself |
| **A filter of groups for each table,** by which Pebble passes tables over (`56b5f886`) | the same run | 114, 111, 123 | Removed |
| **The directory** | 104, 99, 97 | 78, 94, 76 | Kept |
| And reads that do not wake Go's monitor thread, and a sample for eviction that is read as one run. Tables on ext4 | 230, 196, 175 | 85, 99, 104 | Kept |

**The filters were the plan, and gained nothing.** I had blamed the searches of each sublevel's index. But Pebble builds its stack of iterators three times for one miss, opens each table
to ask the filter, and takes every block through its cache. All of that is cold code and cold memory, whether or not it searches. Pebble's share only fell from 40% to 37%.

The directory has 12 bytes for each block, and the filters for the upper levels. It reads the block itself, and merges a key's rows as Pebble would. Finding a player fell from 40% of the profile to 18% of a smaller one,
and half of that is the read. It cannot see the memtables, so each write-back stamps its groups, and a group with a recent stamp is left to Pebble. So is anything unusual: a hole, a bad block, a table that a cut has split.
`TestTheDirectoryShowsWhatPebbleDoes` compares the two through copies, fills, snapshots and compactions.

**The aim of 50 µs is missed.** What is left is flat:

| Share of the last profile | |
|---|--:|
| The event loop: three reads parsed, queued as calls, and answered | 34% |
| The socket's write | 7% |
| Caching four items, half of it to evict four others | 20% |
| The directory, and the read | 18% |
| A view of Pebble, which is opened in case the directory cannot serve | 6% |

One item for a whole player would take a quarter of the caching. Queueing a login as one call would take much of the first row. Neither was tried.

## One fetch for a login

| Option | |
|---|---|
| A usual reader in each zone, by the Go client's hash | Three fetches in three zones. And a stock client that reads from the head, as most do, would gain a hop (reasoned) |
| Fetch each miss at home with a chance of 1 in 16 | No state, but an active player costs 16 hops on each member before they are cached (reasoned) |
| **The head fetches. A member remembers whom it has passed on, and fetches them at their second visit** | The head needs the player for their first write anyway |

The list of newcomers has an entry for each 4 KiB of the cache. So a player who returns only after the cache would have evicted them is a newcomer again.
The Go client already keeps a slot to one member, so its reads stay there. `picket bench --read-from near` now greets a node as that client does.

Five nodes, 1,000 logins a second of 7.5 reads each, one run each:

| | Fetches a login | µs of all nodes' CPU |
|---|--:|--:|
| Old, reads to any member | 3.44 | 1,014 |
| New | 1.19 | 1,118 |
| New, as the Go client reads | 1.20 | 696 |

**That saves no CPU at this rate.** Six hops, each of which wakes two threads, cost as much as the fetches from memory that they replace. It saves two thirds of the disk's reads,
and the evictions on the other members. It costs a hop's latency, and bytes between zones. A stock client that sends a whole login to one replica had one fetch before, and only gains the hop.

## A crowd

Many readers may wait, but few may compute. Nothing says whether one read will wait, so the store goes by how long its reads have lately taken. A reader that has had one job for 2 ms counts as waiting too.

One node had two cores, and 1,000 active players at 20,000 operations a second. Their generator shared a third core with the crowd's. One run each:

| | Logins offered | Fetched | Active players' reads late | Their p99, ms | Writes' p99 |
|---|--:|--:|--:|--:|--:|
| Old | 64,000 | 18,000 | 70% | 97 | 28 |
| One reader computes, and writes have readers of their own | 64,000 | 20,000 | 48% | 72 | 14 |
| And a connection's rare miss goes with the writes | 64,000 | 20,800 | 20 and 35% | 13 and 19 | 13 and 24 |
| Old | 32,000 | 17,300 | 58% | 22 | 18 |
| As the third row | 32,000 | 23,000 | 11% | 8.9 | 8.4 |
| **And a reader rests if others wanted its core** | 32,000 | 18,800 | 1.6% | 6.2 | 7.5 |

**I had taken the active players for all cached.** They miss now and then, and each miss queued behind the crowd and held up its whole connection.
And yielding was not enough: the crowd's replies cost the event loop as much as its fetches cost the reader, so both cores stayed full.
A low priority for the readers' threads was not tried, since they take locks that the event loop needs.

## A slow disk

One of five nodes took 100 ms for each read, at 15,000 operations a second with saves. The figures are from 2 to 9 s after it fell sick.

| | Reads late | The median second's p99, ms | Worst |
|---|--:|--:|--:|
| Old | 20% | 1,942 | 2,654, and growing |
| Pass while a moving average is over 20 ms | 5.4% | 60 | 104 |
| **A slow read stands for 40 times as long as it took** | 3.7% (2.3% before it fell sick) | 7.4 | 105 |

Fetches that memory served had pulled the average down at once. The same measure is kept for each mate, so nobody passes newcomers to a head whose disk is slow, and no message is new.

## Tested by someone else

- The directory and Pebble agreed on 254,000 groups, beside five chains' concurrent writes, fills, copies, flushes and compactions.
- Passed reads got the head's own answers, also in a transaction, a script and a `WATCH`, among writes in a pipeline, and as a tenant who may not read the key.
- 40,000 players in caches of 32 MiB kept a correct ledger through a roll from `e1856781`, one node's way back, and the upgrade.
- `TestALeavingNodeSendsItsClientsElsewhere` gets `INDOUBT` when it is starved of CPU, with or without these changes. Beside a load average of 150 the builds
  before and after each passed three runs of three on four cores. On two cores they failed three and two of three.

## What is left

- **A slow disk is tried again with real reads,** which then wait for it: about one second in four has some. A read of the node's own would spare them. A read that is already at the disk is not hedged.
- A read that was passed to a member just as that froze waits for up to 0.6 s.
- A read that another node has forwarded is never passed, and a write's fetch cannot be.
- A crowd on the active players' own connections holds up their replies, and so does a crowd of connections beside a player who is not cached.
- The wave of 20,000 logins a second beside the peak was not run.

About 1,150 lines more, and 450 of tests.
