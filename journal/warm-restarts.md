# A restart loads what was in use

## The problem

The loader filled the cache in key order. With a cache smaller than the data, that is a few chains' idle players, and nearly every active one missed afterwards.

## Options

Only the last was built.

1. **Load nothing.** Every active player then misses on each replica, all in the first seconds, and in random order.
2. **Save the cache itself.** That is gigabytes to write, and after a power cut it is stale, so it would have to be proved against the log.
3. **Ask a mate.** After a power cut of all, none knows.
4. **Save which groups are in use,** in four bytes each, and read those from the tables in order. The list can be stale or lost, and no answer is wrong.

The list comes from the cache's own marks of use, so a hit pays nothing for it. A pass over the cache makes it, and the pause is a hundred times what that took, from 10 s to 5 minutes.
A loaded group counts as used, or a second restart would forget those that nobody had read in between.

A node whose keys all fit keeps no list, and loads them all as before. That keeps what only a complete cache knows: that a key of a tag which it has never seen does not exist.
It also means that **such a node restarts no sooner than it did.**

A copy of a chain ends with the source's list, if the learner asks. `f1a3a4a` neither asks nor answers, and ignores the file.
The file has 30 bits of hashes for each tag. An erasure keeps 64 for good, so a purge need not touch it.

## Measured

One node with 400,000 players (1.2 GB of tables) and a cache of 100 MiB, on four busy cores. 11,000 players logged in. The node was then killed, its tables were dropped from the page cache,
and 3,000 of those players logged in again once it had loaded. One run each.

| | Loaded | In | CPU a login afterwards | Disk reads | p99 |
|---|--:|--:|--:|--:|--:|
| `f1a3a4a` | 95 MB | 0.46 s | 1,300 µs | 1.75 | 8.8 ms |
| With the list | 34 MB | 0.74 s | 50 µs | 0.01 | 0.24 ms |

That is 15,000 players a second, with four loaders that each wait for the disk. A node with a million active players and 13 loaders would take about 20 s at that rate (extrapolated).
Its players lie closer together, which should help, but **10 s is not shown at the real size.**

`restart-all-idle` and `restart-one-idle` ran once each, with 25,000 players, a cache of 18 MiB and 30,000 operations a second. Five nodes and the generator shared four busy cores. Both ledgers were correct.
After the kill of all, the full rate was back in 5 s, with a read p99 of 5 to 10 ms from a second later. **Neither came back within the limits,** which both had only just kept before.

## At ten times the data

`bench/measure restarts-idle restarts-idle-tenfold` restarts one node, and then kills every process and starts them again. Their files leave the page cache meanwhile.
Each row ran once, with five nodes on one disk, and each ledger was correct. Times count from the start of the processes.

| Machine | Operations a second | Players, and active ones | One node: within the limits | All: serving | All: within the limits |
|---|--:|--:|---|--:|---|
| 32 cores, which waited 137 s for their host | 300,000 | 40,000 and 4,000 | after 5.5 s | 3 s | after 4.8 s |
| 32 quiet cores | 300,000 | 400,000 and 4,000 | **not in the next 8 s** | 5 s | **first after 10 s, and never for three seconds in a row** |
| Three busy cores | 15,000 | 5,000 and 500 | **not in the next 11 s** | 3 s | after 3.9 s |
| Three busy cores | 15,000 | 50,000 and 500 | **not in the next 10 s** | 5 to 6 s | after 8.5 s |

**So 10 s is shown only at the smaller size, and ten times the data is later.** The restart of one node never lowered the rate.
In the second row writes had been outside the limit before any restart, and a bare `fdatasync` took over 10 ms in 16 of the 22 slow seconds. A node took 6.2 s to load its list there, and the list filled its cache: players who had just been made count as in use.

The time until a node serves grew because the larger runs had fuller logs, and a start reads all of its log. That stops growing at 1 GiB. (This cause is reasoned from the bytes read.)
A start now reads four segments side by side. With 1.1 GB of log out of the page cache, a store opened in 0.81, 0.61 and 0.72 s, in turn with 1.18, 1.12 and 1.06 s before. The table's runs were not repeated.
Reading only what the tables lack would save more, but the log's index and its check for damage need the rest.

## Independent testing

**A node that had once evicted a key stayed partial for good,** unless its cache was twice its records: it loaded only the list, so it kept a list. Raising `--cache` until all fitted changed nothing.
The tables' size cannot settle whether all fit, since it includes garbage. So the loader now goes on after the list, until the cache is full, if the records take under 1¼ times the cache.

A new replica still loads only its source's list, until its next start. It cannot know how much is still to come, and idle players of its first chains would push out active ones (reasoned).

A list with flipped bytes, and a folder in its place, each cost a warning and no answer. After an erasure and a purge, no file outside the feed had an erased tag or value.
