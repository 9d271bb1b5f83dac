# Fewer bytes on the disk: both aims are missed

The aims were half the bytes written for each byte of saves, and half the tables' size. **Neither is met.**

## Tables

400,000 players with saves of 100 bytes, loaded by `f1a3a4a`, took 945 MB of records and 131 MB of request IDs. One table of records, of 33.7 MB, was written again in memory
with each setting, and read through. Each ran once on a busy machine, so the sizes are exact and the times are rough.

| Compression | Size with blocks of 4 KiB | Of 8 KiB | Writing those of 8 KiB, ms | Reading them, ms |
|---|--:|--:|--:|--:|
| None | 100% | 99% | 64 | 11 |
| Snappy | 69% | 60% | 132 | 33 |
| MinLZ | 70% | 60% | 192 | 36 |
| zstd | 54% | **48%** | 324 | 60 |

Only zstd reaches half. It makes writing a table five times as dear, and so too the walk of each sweep, and adds about 12 µs to a miss.
Tables are 4% of the bytes with real saves, so that would buy 2% of the disk with the CPU that [compression was dropped for](store.md) once already. It stays off.
The tests of purging also look for plain text in the files, and would have to read tables before any compression goes on.

The same table's index was 0.35% of it, and its filter 0.40%. That is where the share of Pebble's blocks in the cache comes from.

### The second try: zstd in a running node

`ccaea660` gives the data blocks zstd's first level, and the next commit removes it. Two nodes were loaded with 250,000 players each, with saves of 100 bytes, on three busy cores.
All their tables were then written again, as a purge does. Each figure is of one run, but for the logins.

| | Plain | zstd | |
|---|--:|--:|--:|
| Tables just after loading, MB | 678 | 599 | 88% |
| Once all had been written again | 685 | 387 | **57%** |
| CPU for that, s | 14.0 | 26.2 | 187% |
| CPU for a sweep's walk, s | 1.35 | 2.46 | 182% |
| CPU for a cold login, µs: the median of 15 rounds, in three turns | 196 | 214 | 109% |
| KB read for it | 8.0 | 5.8 | 73% |

It misses half, and it doubles the two background jobs that take most CPU, to save 2% of a disk with real saves. It would suit a cluster with no saves whose disks are its limit.

## Saves

This part is reasoned. A byte of saves is written once to the log, once to a blob file, and 0.6 to 1.3 times by sweeps. Half of that is 1.3 to 1.65, so no change to sweeps can reach it:
the log and the blob file must become one write.

- **The log holds only a reference.** Each commit then waits for the sync of a second file, and the log can no longer mend a damaged value.
- **A segment of the log becomes a blob file.** There is one write and one sync. But segments are used again in place, which keeps their syncs cheap. And a segment that stays would keep erased players' small writes too.

Either changes recovery, mending, purging and the feed's links together. There was no time to build one and test it against crashes, so neither was begun.

### Sweeps are not the lever

A simulation had 100,000 values of one size in files of 500, writes by Zipf 0.8 whose popular keys shift, and the store's choice of files. These are the bytes moved for each new one:

| Garbage allowed | All players active | The same, with moved values in files of their own | Nine players in ten idle |
|---|--:|--:|--:|
| A quarter | 1.27 | 1.25 | 0.10 |
| Two fifths | 0.62 | 0.62 | 0.01 |

I had expected separate files to save a third, and they saved nothing, with or without the shifts. But the benchmark overstates the problem: `real-saves` has no idle players.
With them, garbage gathers in files that empty by themselves, and a save is written 2.0 to 2.1 times.

### What the bare disk allows

Fewer bytes were wanted because of the disk's stalls. `bench/bare-disk` makes the writes of five nodes with no Picket: 33 MB/s each to a log, in rounds with two syncs, and 35 MB/s to files.
On a quiet machine of 32 cores, for 6 s each:

| | A write's wait, ms: p50 | p99 | Longest |
|---|--:|--:|--:|
| As a node writes today | 2.9 | 4.2 | 6.9 |
| With no files at all, which is the best that one write for each save could do | 2.8 | 3.4 | 7.1 |

So while that disk is healthy, half the bytes would gain under a millisecond of the limit's 25. Six seconds say nothing of its stalls, and such machines do stall:
just after players had been loaded, a bare `fdatasync` [took up to 171 ms](read-affinity.md#what-it-gains).
