# A cold player: one fetch, by a directory, on a share of the cores

**Decision.** A miss goes from a directory in memory straight to its block. Only the head fetches a newcomer. Misses compute on a third of the cores,
and less while others want them. [Pacing a crowd by late timers lost](#pacing-the-crowd-which-was-removed). A read that a slow disk would serve goes to another member.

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

One run each, with the nodes on two cores of a machine whose load average was about 100, and their tables in memory. The old build was not run beside them.

| | Goal | Measured | With a cache for everyone |
|---|---|---|---|
| Fetches for a login, with reads to any member | 1.5 | 1.0 | |
| A login's CPU among a million players | Four times a warm one's | **Missed:** 207 µs against 19 | 56 µs against 16 |
| Active players' late reads and writes, beside 4,000 logins a second | 5% | **Missed:** 63% and 62%, at 3,056 logins | 0.1% and none |

Five nodes shared those two cores in the last row, and each may run one reader. So a third of the cores was no bound there.

## A second pass

Four cores of a busy machine, and one run of each unless it says otherwise. "Before" is `eba6c2f8`.

### Pacing the crowd, which was removed

A share of the cores bounds nothing when processes share them, and a crowd's replies and hops cost as much as its fetches. So c6c5523e limited how many of its misses start,
and the connections' bounded queues slowed the rest. The crowd is the connections on which over one request in 16 misses.

- It always gets one miss for 32 requests of the others, so that a node which is late for other reasons does not starve its cold players.
- Beyond that its rate falls by a quarter whenever a timer of 2 ms fires 2 ms late, and otherwise grows. A node with few other requests sets no limit.
- While there is a crowd, another connection's rare miss is fetched at home. At the head it would queue with the crowd.

Five nodes had two cores, 1,000 active players at 30,000 operations a second, and an offer of 4,000 logins a second:

| | Logins a second | Active players' reads late | Writes late |
|---|--:|--:|--:|
| Before | 3,592 | 51% | 40% |
| Paced, with the fetch below | 975 | 0.26% | 0.05% |

**The crowd pays for it.** In another run it got about 450 logins a second, and the nodes used only 1.6 cores. One node with CPU to spare served all of 6,000 a second beside 20,000 other operations.

**But timers are late for other reasons too,** as on any virtual machine whose host is busy. A tester gave one node three cores, a cache of 16 MiB and up to 400,000 keys.
One connection sent 2,000 reads a second of a hot key, and four offered 4,000 cold ones, 20 at a time. Each cell is one run of 2.5 s on a busy machine.

| Cold reads a second, and a batch's median | Undisturbed | Stopped for 5 ms in every 50 | Cores used then |
|---|---|---|--:|
| Before | 4,008, 5.8 ms | 3,992, 6.7 ms | 0.37 |
| Paced | 2,584, 30 ms | **160, 646 ms** | 0.16 |
| **Without the pace** | 4,000, 3.6 ms | 4,000, 2.6 ms | 0.38 |

So a node that was nearly idle starved its cold reads, as it would after a restart under load (reasoned). 950e8265 removed the pace.
The one miss in 32 now only bounds what the event loop fetches for a crowd. The rest go to the readers that give way, as before.
A pace that could stay must know that the node's cores are short, and that the crowd is the cause.

### The event loop fetches what the page cache has

It goes by the directory alone, with no disk reader, no call for each read and no iterator of Pebble's. One node had 150,000 players, a cache of 16 MiB and 10,000 logins a second,
and was restarted on the same folder with each build. Each cell is three spells of a second, in µs a login.

| | On ext4 | On tmpfs |
|---|---|---|
| Before | 106, 107, 106 | 142, 132, 121 (just loaded) |
| **Fetch in the loop, after the general path has missed** | 60, 61, 61 | 78, 80, 78 |
| And straight from the batch | 57, 60, 59 | |
| The same, just loaded and not restarted | 117, 117, 120 | |

- **The aim of 50 µs is still missed.** Caching four items is 33% of what is left, and evicting four others is over half of that. The directory and the read are 18%, and the socket 9%. One item for a player is the next step.
- **Just after a load there was no gain:** the old build took 106 to 117 µs then. I did not profile that. Groups that have not been flushed are left to Pebble, and compactions may still run (reasoned).
- A block that is not in the page cache gains nothing, and costs one more look at the directory. That was not measured.
- tmpfs cannot be asked not to wait, so its reads go through Go's scheduler, whose monitor thread took 7%.
- My first version fetched for each read of a key that only the changes have: 1.2 fetches a login. It also told the measure of the disk's promptness of every quick try, which would have hidden a disk that hangs.

### The four cases

These are of the build before that mend of the 1.2 fetches.

| | Goal | Verdict |
|---|---|---|
| Fetches for a login, with reads to any member | 1.5 | Held: 0.9 |
| A login's CPU among a million players, just loaded, on tmpfs | Four times a warm one's | **Missed:** 93 µs against 16. Before, 156 |
| Active players' late requests beside a crowd | 5% | **Missed,** since the pace was removed. With it, 0.26% |
| A flood of saves | No write waits for over 1 s | **Not run.** It needs 25 GB and the whole of a disk, which other work was using |

Their controls were not run.

## What is left

- **A slow disk is tried again with real reads,** which then wait for it: about one second in four has some. A read of the node's own would spare them. A read that is already at the disk is not hedged.
- A read that was passed to a member just as that froze waits for up to 0.6 s.
- A read that another node has forwarded is never passed, and a write's fetch cannot be.
- A crowd on the active players' own connections holds up their replies, and so does a crowd of connections beside a player who is not cached.
- The wave of 20,000 logins a second beside the peak was not run.

About 1,150 lines more, and 450 of tests.

## Tested by someone else

The second pass's pace [starved cold reads](#pacing-the-crowd-which-was-removed), and was removed. The fetch in the event loop then met kills, pauses and a roll, with [no wrong answer](read-tail.md#tested-by-someone-else), on tmpfs only.
The crowd's trial had one core for its five nodes, and finished with neither build. A smaller one follows.
Not tried: a real or hanging disk, and the speed of a backup or a ledger's check.

### Beside a crowd, the active players are worse off than before

Five nodes shared two cores of a busy machine (load average 38 to 56), with their tables on tmpfs. There were 1,000 active players at 30,000 operations a second, and an offer of 4,000 logins a second.
This is **not the full trial:** its first run outlasted the 130 s that it was given, so these have 25,000 players in place of 100,000, caches of 16 MiB in place of 32, and 9 s in place of 12.
The order was after, before, before, after, after, before. Every ledger was correct, no request failed, and both cores were full.

| | Reads late | Writes late | Reads' p99 in the median second, ms | Logins a second | Fetches a second |
|---|---|---|---|---|---|
| Before (`eba6c2f8`) | 75, 66, 43% | 83, 66, 44% | 64, 49, 37 | 3,324, 2,659, 2,903 | 7,407, 7,199, 8,463 |
| After (`13c2ede3`) | **85, 81, 88%** | **91, 84, 94%** | 87, 67, 75 | 2,902, 3,044, 3,051 | 6,104, 6,322, 5,934 |

Both miss the goal of 5% by far, and each run after was worse than each before, at about the same rate of logins.
The builds differ in more than the fetch in the loop, and none was run with only that switched off, so **the cause is not shown.**
The fetch is the suspect, since the loop does not give way as the readers do (reasoned). A crowd with cores to spare, and the control, were not run.

A try at finding the cause gave nothing. `eba6c2f8`, `3e26f789`, and that with no turns for a crowd or with no fetch in the loop each ran the full trial six times, eight at once on a quiet machine of 32 cores.
I allowed each 100 s, and 22 of the 24 had not finished by then. `3e26f789` once had 75% of its reads and 87% of its writes late, and the build with no turns had 85% of its writes late. The code is unchanged.
