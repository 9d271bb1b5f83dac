# Small keys in memory, and what to write to disk

**Decision: every small key is one packed record in a cache outside Go's heap, and Pebble gets deltas, which it merges.**
[docs/design/storage.md](../docs/design/storage.md) describes the result, and [docs/run/speed.md](../docs/run/speed.md) has the whole cluster's figures.

## The problem

The first figures came from 20,000 players in a warm cache. With two million, `b028ebb` delivered under 500,000 operations a second on 25 cores, with reads seconds behind.
A miss of its cache cost 49 µs, and a write 60 µs on each replica (measured with a store alone). Two million players were 230 million rows, and Pebble pays by the row in every compaction.
Writes did not fill the cache, saves pushed wallets out of it, and one collection of it took 3.4 CPU seconds.

But wallets, inventories and entitlements are 92% of reads and 4% of the bytes. They fit in memory, so the disk need not be good at reading them.

## What to write (measured)

    go test ./internal/store -run '^$' -bench Peak -benchtime 150x -players 2000000 -save 256 -cache 8192 -writes 60000 -reads 0

One store, 9 million writes with a moving hot set, which is enough for compactions into the bottom level to be steady. The four ran side by side, once, on a machine whose 32 cores
were more than taken, so compare them only with each other. The figures include the log, applying, compactions, and about 2.4 µs for the benchmark's own load.

| Design | CPU µs for a write | Written to disk, MB/s |
|---|--:|--:|
| Whole records (`7634ec4`), not compressed | 50.4, and falling behind | 420 |
| **Deltas by Merge, not compressed** | **27.0** | **84** |
| Deltas, and a first level of 1 GiB in place of 256 MiB | 28.7 | 88 |
| Deltas, with Pebble's fastest compression | 28.0 | 67 |

Whole records are tempting, since the cache has them at hand and a miss then reads one block. But a purchase changes 20 bytes of an inventory of 1,400.
Compression seemed worth its 1 µs, and I kept it at first. A cluster that had just loaded its players then spent 20% of its CPU on compactions, and 40% of that on compression, so it went.

A shorter run, with less else on the machine, took 23.7 µs: 8.2 applying, 6.1 flushing and compacting, 2.7 writing back, and the rest in the log, the scheduler and the load.
So **the target of 30 µs is met, and the aim of 15 is not**. Applying is the largest part, and nearly all of it is waiting for memory, in the cache and in the chain's map of changes.

A store of our own for the small keys was not built. Pebble's whole share is under 9 of those 24 µs, so even one that cost nothing would barely save the quarter that would justify it.
For large values the sum came out the other way: see [large-values](large-values.md).

## The cache (reasoned, except where it says)

| Option | Why not |
|---|---|
| Immutable records on Go's heap, as before | Tens of millions of objects to mark, and the heap needs room for garbage |
| A log in large segments, with a cleaner | At 90% full, each changed inventory causes about eight more to be copied |
| Slabs, as in memcached | Memory sticks to the sizes that the data once had, and inventories grow |
| **Dense arrays for each size, in pages from one pool** | Readers must copy a record out. They would have waited for those lines of memory anyway |

Two million players, each with 4.5 saves of 256 bytes, take 3,410 bytes each, of which the saves are about 1,530 (measured in all; the split is computed).

When the keys do not fit, eviction prefers large items, since any miss costs about the same. In a simulation of `starved` on the cache alone, that took misses from 63% to 54% (measured).

## Wrong guesses

- That a miss would cost 25 µs once a key was one record. It costs 45 to 70 on a busy machine, most of it in Pebble's block cache and its seeks on every level, and a key with deltas has a block on several of them.
- That loading would be bound by Pebble. At first 40% of it was the first touch of the cache's memory, under a shard's lock, with eight loaders queueing at the same huge page.
  Touching ahead took 6.8 GB from 25 s to 16 s on the same overloaded machine (measured once each).
- That Pebble's memory is never on Go's heap. Without cgo it is, and with a large cache it alone exceeded the heap's limit, so the collector never paused. That showed only on real machines, with a static binary.
  Loading 2 GB with `-cache 12288` took 633 collections and 76 CPU seconds. With room for it in the limit it takes 6 and 13, and with cgo 6 and 12 (measured once each).
- That the result would be shorter. It has fewer places for a value to be, and each package can be read alone, but it is about 5,400 lines against 3,840. The cache's allocator and the blob files are most of the difference.

## Known limits

- When small keys do not fit, a write to one that is not in memory costs each replica a read. That was a fifth of the CPU in a starved store (measured).
- A key that has outgrown a record stays as rows when it shrinks, until it is deleted.
- Once a shard of the cache has evicted anything, it can no longer tell that a key does not exist, until the node restarts.
