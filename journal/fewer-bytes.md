# Fewer bytes on the disk: looked at, and not done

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

## Saves

This part is reasoned. A byte of saves is written once to the log, once to a blob file, and 0.6 to 1.3 times by sweeps. Half of that is 1.3 to 1.65, so no change to sweeps can reach it:
the log and the blob file must become one write.

- **The log holds only a reference.** Each commit then waits for the sync of a second file, and the log can no longer mend a damaged value.
- **A segment of the log becomes a blob file.** There is one write and one sync. But segments are used again in place, which keeps their syncs cheap. And a segment that stays would keep erased players' small writes too.

Either changes recovery, mending, purging and the feed's links together. There was no time to build one and test it against crashes, so neither was begun.
