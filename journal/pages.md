# Large keys are cached by the page

## The problem

A key of over 32 KiB is rows in Pebble. It was cached whole or not at all, and only if it was often read whole. So the end of a ledger and the
branches of a [sorted set](sorted-sets.md) always came from Pebble, on a disk reader. Even a sorted set of a thousand members is rows.

## Options

Only the last was built. The others are reasoned.

1. **Cache single rows.** A range needs to know that no row lies between two others, and so does a field that is absent.
2. **Pages in the small keys' cache.** They would share its budget, eviction and checksums. But each lookup would copy and checksum a page, a rank makes nine,
   and a directory on the heap would have to follow evictions. A huge key could also push players out.
3. **Pages that follow Apply.** Every member would rewrite a page for each write, whether or not anyone reads it there.
4. **Pages on the heap that mirror the tables.** A page is all the rows between two bounds, and is never altered. A write-back replaces the pages that it touches,
   and a read lays the pending changes over them, as it does over the tables.

A reading must show one instant, while pages come and go. A directory that is copied on each change would do that, but a million members are over ten thousand pages.
So each page has a version, and a reading uses none that is newer than itself.

**A wrong guess,** found by reading the code: at first a page took the version of the reading that loaded it. But a key can be emptied field by field, and come back large
by a write that reads nothing and so raises no version. An older reading could then have used the new key's pages. Now each page that is put gets a version of its own.

## Measured

One node with a cache of 1 GiB, and Valkey with no persistence, on four cores of a busy machine. `valkey-benchmark` with 32 connections and no pipelining, after 50,000 ranks to warm up.
The figures are the server's µs of CPU for a request, in three rounds of 20,000 on one process. The builds ran one after the other, and the answers were not checked here; `TestPagesAgainstModel` checks those.
"Before" is the last build before this round of speed work, so **"after" also has the faster read path**, and the pages' gain alone is smaller.

| | Before | After | Valkey | After, over Valkey |
|---|---|---|---|--:|
| `ZSCORE`, a thousand | 28, 38, 29 | 16, 17, 15 | 9, 12, 10 | 1.6 |
| `ZREVRANK` | 46, 60, 49 | 25, 22, 22 | 10, 13, 10 | 2.2 |
| The top ten | 46, 48, 57 | 26, 26, 24 | 13, 13, 13 | 2.1 |
| `ZSCORE`, a million | 37, 40, 45 | 19, 19, 18 | 11, 10, 11 | 1.8 |
| `ZREVRANK` | 104, 120, 126 | 44, 40, 47 | 13, 14, 15 | **3.1** |
| The top ten | 79, 81, 70 | 36, 32, 32 | 14, 11, 14 | **2.4** |
| The last ten of a ledger's 5,000 lines | 41, 39, 42 | 24, 23, 24 | 20, 18, 20 | 1.2 |

A million costs at most twice what a thousand does. **Twice Valkey's CPU is met for scores, and missed for ranks and the top ten.**
In a profile of ranks among a million, system calls took 29%, the store's lookups 32% (half of that in finding the page), and the rest of the command 19%.
The lookups are presumably waits for memory, one after another. Fewer lookups for a rank would be the next step.

## What it costs

- Pages get 2/32 of the cache, where whole keys had 1/32.
- A page starts at the field that missed, so random reads leave many short ones. They are never joined.
- Pages have no checksum in memory, as the whole copies had none. A restart does not load them.
