# Request IDs at their real age

**Decision.** From format 11 on, a [bundle](request-id-bundles.md) goes to a file for its four minutes, and its row keeps 17 bytes. A filter in memory tells that an ID of any other kind is new.

## The problem

Every long run had kept IDs for five minutes, and the default is a day. At the peak a node gains up to 12 GB of them an hour, and after a day they are four fifths of its tables (calculated).
They sort by chain first, so each flush lands in 400 places among the old ones, and compactions rewrite those.

## Options

Only the last was built. The others are reasoned.

| Option | |
|---|---|
| Time before chain in Pebble's keys | Copies, holes and cuts all rest on a chain's keys lying together |
| Have compactions end a table with each chain, so that old ones only move down | Pebble rewrites every table within a compaction's bounds, so the level that takes the flushes is still rewritten. Below it lie hundreds of thousands of small files, which nothing merges |
| Pebble's own separation of values | It is experimental, and a cut knows nothing of its files, so damage to one would have no remedy |
| The store's blob files | A sweep would have to find 78 million references, and would copy bundles that were about to be forgotten |
| A file for each chain | 400 syncs before each flush |
| **A file for each epoch, shared by all chains** | One sync for each megabyte |

## The design

- **The row stays,** and its key still names the bundle's first and last ID. So a missing, short or spoilt file is a known range of IDs, which becomes a hole. Nothing outside the engine sees a difference.
- **The checksum covers the row's key,** so a file whose number is used again after a loss cannot answer for the old one.
- **Nothing counts references.** An epoch's rows lie together in each chain, so every 30 s the oldest epoch's are counted, until a quarter of its bytes prove live. A count would have had to survive crashes, copies and cuts.
- **A chain whose horizon stands still** would keep every file of every chain. So once two epochs in a row are under a quarter live, the first one's bundles go back into their rows.
- **A bundle that changes goes back into its row,** and leaves garbage in its file. A purge copies the live bundles of each epoch that has any, and leaves the others alone.

## Measured

`BenchmarkAging` writes nothing but IDs, with receipts of 50 bytes, as fast as one core can, on a busy machine with the files in memory. 90 million IDs are about an hour of one node at the peak. One run each.

| | IDs so far | Bytes written to tables, for each | ns of CPU, with the load's own | Waiting to be compacted |
|---|--:|--:|--:|--:|
| Bundles in rows | 12 million | 62 | 737 | 0 |
| | 60 million | 237 | 987 | 4.8 GB |
| | 108 million | 238 | 869 | 10 GB |
| **In files** (and 65 bytes to those) | 18 million | under 2 | 667 | 0 |
| | 90 million | 2 | 655 | 0 |
| | 180 million | 2 | 654 | 0 |

So two hours' IDs cost what the first minutes' do. The rows are flattered: that load outran its compactions, and the benchmark has since been made to wait for them.
A whole day leaves 5 GB of rows in the tables (calculated), which was not run. Nor was a cluster with old IDs beside real traffic.

## IDs that are no UUIDv7s

Each took a trip to a disk reader and a look at every level, and then the same look again under the head's lock. Now a chain that has been asked for 256 of them gets a filter, and about one new ID in eighty still takes that way.

| IDs so far | µs of CPU for each, with its compactions | Bytes written to tables | One look in Pebble, µs |
|---|--:|--:|--:|
| Up to 11 million | 3.7, 3.8 | 149, 153 | 16, 19 |
| 11 to 44 million | 5.3 to 9.2 | 263 to 641 | 7 to 78 |
| 44 to 55 million | 12.2, 10.5 | 614, 473 | 42, 44 |

**The aim of 1.3 times after 50 million is missed: the engine's part about triples.** The lookups no longer grow, but random keys are rewritten in every level, and 50 million are two levels more than 5 million.
With the filter, an ID after 50 million still costs less than one look did at the start. To flatten the rest, their receipts would have to leave the tables too, and those are never forgotten and can be erased one by one.

## Tested by someone else

Six nodes took 327,000 IDs with a retention of 100 s, and 91,000 repeats. Every ten seconds a file was removed, cut short or spoilt, or its folder was removed,
or a node or all were killed, or one was wiped, or a chain was split, or all were purged. No ID ran twice, every repeat got its first reply until it expired,
and the replicas stayed equal. Each node had one file open at the end, and a last purge left no file and no erased reply.
Nor did any of 216,000 other IDs run twice, through merges and spoilt tables too. An engine with a day's 360 files had under 30 descriptors open. Two faults were found by reading:

- **A live oldest epoch kept all later ones.** A chain that is down forgets nothing, and on a node with few chains it has over a quarter of an epoch.
  Now each later epoch that some chain has forgotten is asked for one live bundle, and goes if it has none. To ask all 360 took 0.26 s each time, with 400 chains.
- **A start that failed on a full disk left less room for the next,** since what its replay had written to a file stayed. Bundles now go into their rows while the disk has no room to spare.

## What is left

- What a crash or a replay leaves in a file with no row for it stays until its epoch goes, or until a purge.
- A copy of a chain writes each ID as a row, so a node that has been copied compacts that day's IDs as before.
- A missing file is found by the first read, sweep, copy or scrub that needs it, and not at the start.
- A chain that has left a node leaves its bundles in the files until their epoch is mostly dead, or until a purge.
- Beyond about 100 million IDs that are no UUIDv7s, the filters let ever more through.

About 900 lines more, and 400 of tests.
