# Sorted sets: a counted tree of small pages

## The problem

Seven of ten open game back ends keep leaderboards in sorted sets, and Picket had none. The aim: rank, score and the top ten of a
million members cost at most five times what they do of a thousand, and at most twice what they do in Valkey.

The store has ordered fields, point reads and forward scans. It has no counts, no backward scans, and no deletion of a range.

## Options

Only the third was built. What is said of the first two is reasoned from the code, and not measured.

1. **A row for each entry, and no counts.** A rank is then a scan, which grows with the set.
2. **A row for each entry, and rows that count buckets of them.** This was the plan, since a changed score logs only about 450 bytes.
   But every step is a scan, and scans are where this store is weak:
   - `kv.Overlay` sorts all of a key's pending fields again at the first scan after any change. A `ZADD` of n members would be quadratic,
     and each write to a busy board would sort the changes of all those in flight.
   - Every pop, and every score that moves, leaves a tombstone. Remembering the lowest live entry mends that for `ZPOPMIN` alone.
     The best players play most, so the top ten is where tombstones gather, among live rows.
3. **Pages as values, found by number.** Every step is a point read, so neither trouble can arise, and a reverse range is no different
   from a forward one. The price is that a write logs a whole leaf.

## The design

`internal/command/ranking.go` is a B+ tree whose branches count the entries under each child. A member also has a field, as in a hash,
so `ZSCORE` is one lookup, and `ZSCAN`, `ZRANDMEMBER`, set algebra, the feed and exports reuse the hash's code.

- **Leaves have at most 512 bytes,** to keep the price low, and a branch at most 64 children. Both stay under the 1 KiB at which a value goes to a blob file.
- **A branch's counts are a value of their own.** They change with each write, and take 60 to 190 bytes. Its bounds change only when a child splits or merges.
- **A bound is the shortest start of an entry** that parts two leaves. With equal scores it runs into the name. Names of 1 KiB that differ only
  at their ends give branches of four to seven children, in blob files: slower, but still logarithmic.
- **A command changes pages in memory, and writes each once.** So a large `ZADD` or removal does not pay for a page with each member.
- **A small set** is its header, its members and one leaf, in one cached record.
- **Every range becomes a span of ranks first,** so `ZCOUNT` and `LIMIT` visit no members.

## Measured

One node with one replica and a cache of 1 GiB, and Valkey 9.1 with no persistence, each on the same two cores. `valkey-benchmark` with 32 connections and no pipelining,
names of 14 bytes, random scores. The machine was overloaded by other work, so the figures are the server's CPU time for a request, in µs.
There were three runs, and the code changed a little between them, so take the figures as rough. The table is of the last, with the final code.
Each read has two figures, from before and after the writes.

| | Picket, 1,000 | Picket, 1,000,000 | Ratio | Valkey, 1,000 | Valkey, 1,000,000 |
|---|---|---|---|---|---|
| `ZSCORE` | 23, 27 | 32, 33 | 1.2 to 1.4 | 10, 12 | 13, 12 |
| `ZREVRANK` | 40, 42 | 92, 111 | 2.3 to 2.7 | 11, 14 | 16, 18 |
| `ZREVRANGE 0 9 WITHSCORES` | 39, 44 | 47, 53 | 1.2 | 12, 15 | 13, 15 |
| `ZINCRBY` | 190 | 364 | 1.9 | 13 | 20 |
| `ZPOPMIN`, the first 20,000 and the next | | 133, 127 | | | 13, 14 |

- **The first aim is met, and the second is missed:** at a million, reads cost 2.4 to 6.1 times what they do in Valkey.
- The first run had ratios of 1.0 to 1.9. The second was far worse just after loading: 75, 239 and 183 µs at a million, which is 2.9, 5.9 and 5.0 times a thousand's. See below.
- Pops do not slow down, and after 40,000 of them `ZRANGE 0 9` took 37 to 48 µs.
- A `ZINCRBY` among 100 members took 68 to 84 µs, about as much as an `HSET` of a new field in a growing hash.
- One board of a million took 2,900 to 3,600 `ZINCRBY`s a second, and Valkey's 39,000 to 51,000.
- Among a million, one changed score logged 1,432 bytes, and 10,000 in one `ZADD` 7.3 MB. So 12,000 go over the limit on an entry. Removing 150,000 neighbours logged 6.8 MB.
- Loading a million members in random order, a thousand at a time, took 57 s against Valkey's 4. The node's folder had 1.2 GB at the end of the run,
  for about 50 MB of rows. Presumably that is the log that the feed keeps, with a leaf for each member. This is where the second option would have won.

## Reads beside a large pending change

That second run was not noise. A key's changes wait in one record until they are written back, and each lookup walked it from the start.
A `ZADD` of a thousand scores leaves about 2,000 fields there, and a rank makes nine lookups. The store now indexes such a record once, when it is made.

Among 60,000 members, with the two builds in turn, three times each: µs for a rank after each of four such `ZADD`s, and then for writes.

| | Rank | `ZINCRBY` | `HSET` in a large hash |
|---|---|---|---|
| Before | 52 67 207 80; 65 62 240 77; 265 92 265 87 | 213, 278, 291 | 59, 68, 98 |
| After | 55 50 67 52; 90 72 87 67; 75 62 77 62 | 215, 281, 283 | 61, 76, 78 |

Keeping a branch's counts from when they were read, to see whether they have changed, saves a write three to five lookups. No gain from that showed above the noise.

## What a cache of pages should mend

A key of over 32 KiB, which is about 600 members, lies in Pebble, outside the cache. In a profile of `ZINCRBY` among a million, 44% of the node's time went to
Pebble's point reads, most of that to seeks in memtables. The tree's own work was under 10%.

- A rank is nine lookups, of which the header and the two upper levels are nearly always the same few rows. Caching rows by the page should take away most of the
  gap between a rank and a score, and spare both the hand-off to a disk reader.
- A write to such a key runs twice, since a dry run first fetches what the head will read. With its rows in memory it would run once.
- `store.applyTo` copies a large key's whole delta at each write, and indexes it anew. During a write-back, each reading also merges it with the one before. All three grow with the pages that are written.
- The cache will not shrink the log. Entries that carry an edit to a page, in place of the page, would, but every Op now says what a field ends up as, and the overlay relies on that.

## Packed leaves, and reading in place

A changed score logs two leaves, which were half of its 1.4 KB. Smaller leaves would add a level at a million members, and so two lookups to each rank (calculated).
Instead each entry now leaves out what its score and its name share with the one before, and its score's last zeros. The tree keeps its shape. Random names and fractional scores gain little.
In `bench/features scores` with 40,000 members, five nodes wrote 18.6 KB to files and sockets for each change, and now 11.4. That is one run each, and the builds differ in other work too.

Ranks and ranges had unpacked every branch on their way into two slices. They now walk the stored bytes.
`bench/features ranks` with 200,000 members ran both builds at once on three busy cores, and compared 1,000 answers of each kind with Valkey's. These are µs of the server's CPU, in three rounds:

| | Before | Valkey | After | Valkey | Over Valkey |
|---|---|---|---|---|---|
| `ZSCORE` | 12, 12, 14 | 9, 10, 10 | 14, 12, 13 | 9, 9, 9 | 1.3, then 1.4 |
| `ZREVRANK` | 33, 35, 36 | 13, 15, 16 | 29, 30, 31 | 12, 16, 14 | 2.4, then **2.2** |
| The top ten | 32, 29, 32 | 12, 11, 13 | 28, 26, 26 | 11, 12, 13 | 2.5, then **2.3** |

**Twice Valkey's is still missed,** and a million members were not run again. A rank still makes nine lookups in the store.

## Formats

Writes are refused below format 9, and so is a transfer that has any of these commands as a step, since a release of format 8 could not parse its outbox.
Backups needed nothing new. A manifest records the cluster's format, and the last release already refuses to restore one of a higher format than its cluster's.

## What the tests found

- `HGETALL` of a sorted set panicked. A listing ran on from its type's first field after `WRONGTYPE` had been noted, which was harmless while every
  field above a type's was shaped like a member. A page's field is shorter. The fuzzer and two model tests all met it on their first run.
- Random commands agree with Redis 7.0.15 and with Valkey 9.1, 1,500 sequences of 150 each. Valkey refuses hexadecimal scores and a range's end with a leading space,
  and Picket takes them, as Redis does. Scores beyond a float's range were left out of the run with Valkey.
- Redis 7.0 writes 17 digits of a score, and later releases the fewest, with an odd rule for exponents: 0.00012345 is `1.2345e-4`. Picket follows the later ones.

## Independent testing

Sorted sets were tested together with [scripts](scripts.md#independent-testing). That found two costs that nothing counted, in `ZDIFF` and in reading scores, and no wrong answer.

## Logging the change, and not the leaves: not built

The aim was a third of a counter's writes for a board of a million. With five nodes on three cores, in one run, the board took 5,175 `ZINCRBY`s a second: 11% of a counter's 46,611.
A score that rises by 25 logs 554 bytes in 4.1 Ops. In a profile of the head:

| Share of its CPU | |
|---|---|
| 31% | reading rows from the store, of which a third is the search in a large key's pending changes |
| 22% | writing the large key back |
| 17% | the tree's own work, mostly unpacking branches |
| 18% | the dry run, which repeats part of the first and third |

So, reasoned from that, smaller entries would not reach the aim, since the time is in reading and writing back pages, and not in logging them. Nor would a tree that cost nothing.
It takes an order that each replica keeps in memory and derives from the members' rows. That changes what a read's snapshot, the head's overlay and a restore may assume.
The same holds for renaming a million members: a key's name is in each of its rows, so that needs many entries, or a number in place of the name.
