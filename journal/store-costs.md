# Nearer the store's roofline

**Decision: wait for an entry's keys side by side, and let sweeps leave more garbage while the disk has room.** With four smaller changes, that is 2 to 4% more operations per CPU second
in short runs. Once sweeps have begun, a node whose disk has room also writes 18% fewer bytes. Reads still wait for memory one at a time: looking ahead failed again.

## The problem

[The roofline](roofline.md#storage-what-a-read-and-a-replicas-write-need) has a read and an apply at three times what they need. Profiles of `small-saves`, `real-saves` and `write-heavy` had no slow function.
The time lay on single instructions, each the first to touch a line of memory, or a lock just after one. Sweeps show only in a long run, where they wrote more than the saves did.

## Each change by itself (measured)

The machine was shared, and often overloaded. `BenchmarkCold` moved by a fifth from run to run, so its time for an apply was divided by its time for a read in the same run, four times over.
A "share" is of the samples of all five nodes at the peak, in one run. Other functions' shares moved by up to a tenth between runs.

| Kept | Gain |
|---|---|
| A cached item is written through its slot's page, not the table of pages (`5c461ec`) | 6% of an apply. [An earlier round](cpu.md#a-fifth-round-paying-for-the-new-features) had no means to see that |
| An entry's slots, then its items, are fetched side by side, and with them the end of the chain's list of changes (`1438f6a`) | 11% of an apply. The keys without the list gave 1%. With the row above, the share of applying fell from 9.2% to 7.9%, and from 10.7% to 9.1% |
| A new request ID is told by its time, so the head need not index the chain's changes (`53cd877`) | The share of a write's first look at its keys fell from 2.2% to 1.3%, and from 2.3% to 1.5% |
| A cached key's fields are listed with no merge (`f2232ad`) | `HGETALL` of 100 items takes 1.6 µs, where it took 2.2 |
| A read's pin stays with its core, its chain's fields share a line, and a blob file keeps its descriptor (`86d1483`) | The functions that they touch fell by 0.5 to 0.8% of a node, all three together |
| A sweep passes over records that have no reference's marker in them (`a805977`) | A walk through 50,000 players takes 242 ms, where it took 332 |

For the sum, two clusters ran at the same time on the same 12 cores, for 10 to 14 s, so that both met the same noise. Their latencies were alike, and outside the limits.
"After" still had the deferred overlay of the next section, and not yet the change to garbage.

| Thousands of operations per CPU second | Operations a second | Before, `dcf5569` | After |
|---|--:|--:|--:|
| `real-saves` | 250,000 | 61.5, 59.0 | 62.9, 60.4 |
| `small-saves` | 250,000 | 65.4 | 68.1 |
| `real-saves-disk` | 60,000 | 17.8 | 18.5 |
| `starved`, with a cache of 32 MiB | 60,000 | 14.8 | 14.6 |
| `write-heavy`, in turn, overloaded, against `29d0b81` | 300,000 | 28.5 | 31.7 |

## Tried, and not kept (measured)

| | Found |
|---|---|
| Looking 16 requests ahead in a connection's buffer, to fetch their keys and gates side by side | Reads and their admission fell from 16.5% to 11.5%, and looking ahead took 4.8%: 2.6 in waiting, and most of the rest in parsing and hashing again. [The same as before](cpu.md#a-fourth-round-waiting-for-memory) |
| Keeping a head's entries out of its overlay's maps, behind a Bloom filter (`84e29ea`, removed in `08a7592`) | 1.0% on `write-heavy` side by side, which is within the noise, for 50 lines under rule W1 |
| Looking at all of an entry's places in the dirty set before writing them | 1.7% before, and 1.8% after |
| Writing blob files 1 MiB at a time, in place of 256 KiB | 1.2% before, and 3.2% after, in first touches of the page cache |
| A special case for short strings in a reply | 1.59 µs before, and 1.64 after |

Go has no instruction to prefetch, short of assembly. A plain read stalls the next lock, so only code that holds all its locks can overlap its waits.

**Wrong guesses:** that `memmove`, 6% of a profile, was needless copies. Two thirds of it is the wait for a cached item. And that the compiler had dropped the loader's prefetching reads: they are atomic, and are in the binary.

## Garbage

A sweep takes the emptiest files, and the less garbage it leaves, the fuller those are. A simulation of 450,000 saves, with the benchmark's skew, compared the options:

| Simulated | Bytes moved for each new one | With a hot set that stays put | The files at most, over their live bytes |
|---|--:|--:|--:|
| A quarter is garbage, as before | 1.29 | 1.40 | 1.56 |
| The same, with moved values in files of their own | 1.18 | 1.13 | 1.55 |
| A third | 0.80 | 0.95 | 1.71 |
| **Two fifths** | 0.55 | 0.71 | 1.88 |

Room that nothing uses is free, so garbage may now take a sixth of what is free, between a quarter and two fifths of the files (`5309acd`). **A disk that is over about 40% full of blob files gains nothing,** and needs no more room than before.
Two stores then ran side by side, with 15,000 players, 25,000 writes a second and a log of 128 MiB, so that sweeps came as often as at full size:

| Measured, in the third and the fourth 20 s | Moved for each new byte | Written, MB/s | Cores | The files at most |
|---|---|---|---|---|
| Before | 1.32, 1.28 | 106, 108 | 0.76, 1.00 | 1.58, 1.59 |
| After | 0.62, 0.62 | 88, 88 | 0.69, 0.89 | 1.92, 1.89 |

## A head's own entries

Expiry, and the settling of a transfer, could read the disk under the head's lock. Each now has a dry run outside it first, as a client's write has. That doubles the head's computing for them.
A key that falls due, or is evicted, between the two runs is still read under the lock.
With 200,000 keys of one chain running out together, all in memory, both builds deleted 10,000 a second, with the same latencies and CPU beside them (measured once). The gain with a cold cache has not been measured.

## What is left (reasoned)

- **A sweep's walk** is about 5% of a node at the full size of `real-saves`, nearly all of it in Pebble, which merges inventories only for the walk to pass over them.
  An index of references by file would make a sweep cost in proportion to what it moves. That changes the format.
- **Reads side by side** could save 3 to 4%, if a connection parsed a batch once, and ran it afterwards.
- **A save is still [written twice](pacer.md#writing-a-save-once).**
