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

## Independent testing

**A node that had once evicted a key stayed partial for good,** unless its cache was twice its records: it loaded only the list, so it kept a list. Raising `--cache` until all fitted changed nothing.
The tables' size cannot settle whether all fit, since it includes garbage. So the loader now goes on after the list, until the cache is full, if the records take under 1¼ times the cache.

A new replica still loads only its source's list, until its next start. It cannot know how much is still to come, and idle players of its first chains would push out active ones (reasoned).

A list with flipped bytes, and a folder in its place, each cost a warning and no answer. After an erasure and a purge, no file outside the feed had an erased tag or value.
