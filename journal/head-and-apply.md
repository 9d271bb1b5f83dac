# Running a TXN, and applying it

## The problem

With writes alone, at 20,000 a second on four crowded cores, a write cost the five nodes 164 µs. A profile gave 29 of that to applying,
25 to parsing and running it at the head, and 13 to write-backs, flushes and the feed. The aims were 5 µs at the head, and about 1.5 for each of five applies.

## What was changed

Each row is from `perf` profiles of that load, before and after, in µs for a write on all five nodes. They are single runs on a busy machine, and other work on the chain
landed between them, so take a difference under 1 µs as noise.

| Change | Before | After |
|---|--:|--:|
| **The overlay is a list of ops,** with two chained hash tables. It was a map of maps, for the head and again for the draft. Adding and removing | 6.4 | about 1 |
| **The look for a miss reads no key.** `Chain.Holds` checks the slots, and starts the fetch of every item and of the horizon | 4.7 | 1.6 |
| ... but the run then meets the waits that the old look had taken for it | 7.5 | 6.7, with the cheaper draft |
| **A delta is merged where the record lies** (`record.Patch`, `Cache.Modify`): one lookup and two checksums, for two lookups, three checksums and four copies | 9.6 | 5.0 |
| **A change is only appended to a list.** Each used to pass through a map | 3.2 | 0.6 |
| **A write-back sorts that list** outside the chain's lock, and merges a key's deltas by halves | 7.4 | 5.4 |
| The feed's block is fetched ahead, and sized like the last | 3.8 | 1.7 |

The second profile then showed four more costs, which were removed: 1.7 µs of allocations in `record.Deltas`, 1.5 of sorting by comparisons (now by radix), 0.7 of waiting for
old entries as the feed wrote them, and 0.7 of lookups of tombstones in Pebble, for the few requests that are repeats. A repeat now skips those if nothing has been erased since its receipt was made.

A third profile, with all of that and [bundles](request-id-bundles.md), gave **13 µs to applying, or 2.6 a replica, 13 to the head, and 9 to write-backs, flushes and the feed.**
So the first two are about halved, and both aims are missed. Nothing left in the head or in applying is over 1 µs by itself.

## Options for the changes in memory

| | Why not |
|---|---|
| Fold all into a map every 256 KiB, as before | Each change waits for memory in the map, and the write-back then sorts strings |
| Fold all at the first lookup | With few chains a list has 9,000 changes, and one miss would hold the chain's lock for about 2 ms (reasoned) |
| Keep an index as the changes arrive | One more cold line for each apply, on members that never look anything up |
| **Index when a lookup comes, and fold only that key** | Chosen. It also ends the copying of a large key's whole delta at each write, on members that do not read it |

## What failed, and what is left

- **The first form of `Deltas` allocated twice for each entry.** Once its closure was inlined into a range loop, its buffer escaped. Only the profile showed it.
- **I expected prefetching to make the waits vanish.** They moved into the prefetch instruction, which took 2.7 µs of a write. Presumably it stalls on the page tables, of which a virtual machine has two.
- **The head is far from 5 µs on crowded cores.** Parsing alone took 4.8, spread evenly over twenty small functions. At this rate a node runs a few TXNs and sleeps, so
  each finds its code and branch history cold (reasoned). Running a connection's writes in batches, as its reads are, is the next step.
- **The head still copies a record once.** It must check all of it anyway, and a view in place would hold a shard's lock across a whole TXN.
- **A member still reads a cold key at its write-back,** though not when it applies the entry. To write blind it must know that the key is not rows, and that
  differs among members, since a copy turns a shrunken key back into a record. So a hint from the head would not do.
- **A changed score still logs its leaves,** about 1.4 KB. Among 50,000 members, `bench/features scores` gave 6,900 a second at 393 µs, of which the log was about a tenth,
  and seeks in Pebble's memtable the largest part. Once large keys were cached by the page, it gave 18,300 at 156 µs. Valkey 9.1, with one copy and no log, took 211,000 and 687,000.
