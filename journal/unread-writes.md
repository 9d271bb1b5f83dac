# A member writes an idle key without reading it

## The problem

Four members of five read each cold key at their write-back, only to learn four things: whether it is rows, whether it exists, whether it keeps a field, and whether it stays small.
I had [concluded](cold-writes.md#where-the-time-went) that the head must say so in the entry, and then that it cannot, since replicas may lay one key out differently. Each of the four has a cheaper answer on the member itself.

## Options

Only the last was built. The others are reasoned.

1. **The head flags the entry.** That needs the same layout on all replicas, also after copies and mends, and a new kind of Op.
2. **A merge that can land on a stub.** Every read of a large key would have to look in two places, and so would the mending of gaps.
3. **A list of each chain's large keys in memory.** Starts, copies, cuts and fills would all have to keep it right.
4. **Ask the tables, but not for the record:**

| Question | Answer |
|---|---|
| Is it rows? | Seek its first row. Rows have tables of their own, whose filters hold one entry for each large key, and so stay in memory. The same seek meets any hole or gap |
| Does it exist? | It need not. Pebble tells the merge operator when nothing lies beneath, and that makes the delta a record |
| Does it keep a field? | Yes, if the delta puts one. **A delta that only deletes fields still reads** |
| Does it stay small? | Mostly. A write reads with a chance of its size over 16 KiB, which is about 0.2% for a purchase |

Chance needs no count for each key. A key passes the limit by 16 KiB on average, and by 160 KiB once in 22,000 (calculated). So every reader of records now takes one of any size, and the first miss has it made rows.
Having compactions report large records would be exact, but half a gigabyte of deltas can gather in L0 before one runs.

`f1a3a4a` would take a bare delta for no record, so this starts at format 9.

## Measured

`TestColdWritesReadNoRecordsFromFormatNine` writes two keys for each of 1,000 idle players, and one large key, just after a start. The write-back read the tables 1,017 times at format 8, and 9 to 21 times at format 9.
Its gain to a whole cluster was not measured by itself.

The store's tests open folders at format 8, so I also ran them once with every folder at 9, but for those that stall a write-back in its read. Only the four that assert format 8's own behaviour failed.

## Independent testing

Nothing broke.

- Five real nodes with 1 MiB of cache each took 71,000 TXNs on 1,500 players' hashes, sorted sets, saves and expiring keys, and 12,000 transfers, in one run of 150 s. About 685 hashes ended over 32 KiB.
  Chains split and merged throughout, amid kills of one node and of all, a pause, losses of the managers' majority, backups and three damaged tables. Every read matched a model, every wallet was exact, and `picket verify` passed.
  The purges in that run came amid moves, and reported failure, so they show nothing.
- A wrong guess: that a delta with no record beneath it would keep deleted fields' names for good, and through a purge. Pebble makes it a record once it reaches the last level.
- Sharing the frozen changes, packing the leaves and reading the log ahead were read, and ran in the same story.
- Setting data aside now has a test that cuts the power before each rename and sync, also with `data` on a disk of its own.
