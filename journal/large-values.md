# Saves: in Pebble, or in blob files of our own

**Decision: a value of over 1 KiB goes to a blob file of our own, and its record holds a reference.** The design that lost is the store at `8f673e7`, where Pebble kept them in its own blob files.

The rule was to keep Pebble unless something of our own did the job on a quarter less CPU, and passed the same crash, full-disk and flipped-bit tests.

## The problem

With every small key in memory, `real-saves` still did only 31,000 operations per CPU second, where `many-players` did 40,000. I had expected a save to cost 15 to 25 µs to read.
A profile put it near 100 µs, and a quarter of the node. Two thirds of that was finding the value's handle: a seek in each memtable and each sublevel, and blocks that the saves themselves had pushed out of Pebble's cache.
Saves also filled a memtable every two seconds, which kept the first level deep.

## Options

| Option | |
|---|---|
| A second Pebble for the saves, with a shallow first level | It would halve the cost at best, and a chain would have two checkpoints and no single step to replace it (reasoned) |
| Remember Pebble's blob handles in the cache | They are known only after a flush, so a third of the reads would still be slow, and it leans on Pebble's internals (reasoned) |
| Leave the values in the write-ahead log | It would halve the disk's writes. But the log bypasses the page cache, and its retirement would be tangled with garbage collection (reasoned) |
| **Blob files of our own** | Built |

## Measured

`bench/measure real-saves` at the peak with a profile of one node, one run of each, on separate quiet machines of 32 cores. The request path was rebuilt between the two, so only the shares are a fair comparison.

| Share of a node's CPU | In Pebble, `8f673e7` | Our own, `02ba553` |
|---|--:|--:|
| `Reading.Get`, for all keys | 28.2% | 11.2% |
| of which reading saves | 19.2%, and 3.5% more to close the reading | 3.0% |
| Writing back, flushing and compacting | 8.0% | 7.2% |
| Writing blob files, and sweeping them | in the row above | 8.0% |
| Operations per CPU second, in all | 31,200 | 42,800 |

A node took 4.0 cores with the first and 2.9 with the second. So the rows above, without the lookups that both share, went from about 1.25 cores to 0.55.
The store's crash tests, and the `full-disk` and `flipped-bits` drills, pass with the same faults.

It made the rest simpler too. A save's key is an ordinary small key, so only the size of a record decides where a key lies. The code that kept Pebble from panicking at a missing blob file is gone.

## Garbage (reasoned)

The usual way is to store each value's key beside it, read an old file through, and look each key up. Or the writer counts what it overwrites, which takes a read for each write.
Here the references are a small fraction of the values, so a sweep just walks through all of them. It gets exact counts, the files need no format and no recovery, and a missing file shows.
I forgot that the tables also hold [the request IDs](pacer.md#sweeps-walked-through-every-request-id).

## The price

- Large values are no longer compressed. The benchmark's saves cannot be, but real ones often can, and a client should do that itself.
- The disk's writes rose from 305 to 320 MB/s for five nodes (measured, one run each). A save is still written twice, and again when it is moved.
- I chose on short runs. Three of five minutes then showed [writes that stall for seconds](speed-history.md), which have not been profiled. The design that lost never ran that long.
- The head read a save that it overwrote, to learn the key's type. A reference now has the value's first byte, which says that.
