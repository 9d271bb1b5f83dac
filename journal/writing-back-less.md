# Writing back less often

**Decision.** The same 64 MiB hold two thirds more changes, and a table that is read from end to end is read 64 KiB at a time. The room for changes stays as it was.

**The gain is small: about 0.4 µs of the 5 that the tables cost a write on each replica, or under 1% of a node.** The aim was most of the tables' 11%. No whole cluster was timed, since its runs differ by far more.

## The problem

At the peak, write-backs, flushes and compactions take 1.2 µs an operation, for keys that are all in memory ([new-core](new-core.md)). A chain was written back about every five seconds.

## Measured

`BenchmarkTables` applies 120 or 200 seconds of the peak's writes to 300,000 players, as fast as it can. It then flushes, so that no change is left out of the count.
Two builds ran side by side, on two cores each of a busy machine. Cells are µs for each write, from the profiles.

| Pair | | Write-backs | Of that, Pebble's skiplist | Flushes |
|---|---|--:|--:|--:|
| 1 | Before | 1.94 | 0.73 | 1.09 |
| | **A note counts for its real size** (and reads are in pieces) | 1.57 | 0.52 | 1.04 |
| 2 | The same | 1.89 | 0.62 | 1.11 |
| | And 128 MiB of changes (d43f9c59, removed) | 1.63 | 0.47 | 1.01 |
| 3 | Before | 2.12 | 0.80 | 1.21 |
| | Real sizes, and 128 MiB | 1.59 | 0.40 | 0.99 |

- **A note was charged 64 bytes beside its key and delta, and takes 28.** Mending that lengthens the time between write-backs within the same bound on memory. A crash leaves about three seconds more to replay (calculated).
- **Twice the room** saves another 0.36 µs, for up to 64 MiB more of a heap that floods need.
- **Reading in pieces** took `pread` from 10 to 13% of flushes and compactions to 5 to 7%. A compaction reads its inputs, and each new table is read once more for its list's sums.

**Compactions could not be compared, and so neither could the totals.** They took 1.3 to 5.7 µs a write, according to what the loading had left and where the run ended.
In pair 1 the whole benchmark took 9.9 µs a write before and **10.5** after, since the newer build compacted 2.0 GB and the older 1.2. For each GB they took 6.5 s and 7.1.

## The wrong guess

I expected a longer wait to merge many of a player's changes. But the players' popularity has a long tail. Of the writes in 5 s, about 46% are a player's first, and in 20 s still a third (calculated).
No run showed clearly fewer bytes flushed. Most of the gain is that a longer sorted run passes fewer of the memtable's older rows.

## What stands in the way (reasoned)

- **A write is about one row in Pebble,** however long it waits, and each row is inserted, flushed, listed, summed and compacted twice. Only a row for many players' deltas would change that, and misses, holes and sums all rest on a row for each key.
- **The sums are a seventh of flushes and compactions.** Pebble shows its collectors no values, so they need a second reading.
- **A deeper first level** would compact about 30% less, and make every miss dearer.
- **Applying was left as it is.** Its profile is flat: no function has a tenth of it, and the largest are first touches of the items and of the notes.
