# The store's thresholds and rare cases

[storage.md](../docs/design/storage.md) describes the store. This file has what only someone who changes it needs.

## Writes and reads

Apply fetches the keys of several entries from memory together (`ahead.go`), and merges each delta in place. A chain's changes are a list, and
only a key that is looked up in them has its deltas folded before the write-back. A write-back seldom reads:

| At Apply, the cache had | The write-back |
|---|---|
| the whole record, and it stays small | writes the delta for Pebble to merge, or the whole record if that is about as short |
| nothing, and knew that the key did not exist | writes the whole record |
| a stub | writes rows |
| nothing | sees from the tables' filters that the key has no rows, and writes the delta unread. Pebble makes a record of a delta with none beneath it |
| a record that has just outgrown 32 KiB | reads the record, and writes it as rows |

A key that is not cached is still read in three cases: below format 9; if the delta only deletes fields, and so may end the key; and at random about once in 16 KiB of deltas, to see whether it has grown large.
So a record can pass 32 KiB for a while. A read that finds one has the next write-back make it rows.

`Peek` is a read that never waits for the disk. It takes a large value from the kernel's page cache if it is there, and otherwise reports a miss, so that the caller can read again on another goroutine.

Before the head expires keys, a dry run fetches the schedule and the keys that are due, so that the head waits for no disk under its lock.

## The cache

- **A miss fetches the player.** It reads the key's **group**: all the keys of its hash tag, and of any tag with the same hash. So a login's pipeline waits for the disk once.
  Each table's index says which blocks have the group. Any later miss fetches the group again. A group of over 64 keys or 64 KiB is fetched key by key.
- **The cache then knows what is absent.** It keeps a **roster** of the group, which is a bloom filter of its keys. Apply adds a key to that before it makes the key.
- **Keys that are read again stay.** A key is **proven** once it has been read twice, a while apart, or is fetched for a player who has a proven key.
  Proven keys are safe in about four fifths of the room. Logins and exports replace only each other in the rest.

The journal has the designs and measurements of [misses](idle-players.md) and [pages](pages.md).

## Loading

A starting node loads its cache on three quarters of its cores. One that has copied a chain loads that chain. A node with no list of the groups in use loads as many keys as fit.

`data/in-use` lists the cached groups that have been read, in four bytes each. It is written at a stop, and every 10 s to 5 minutes, the less often the larger the cache. A new replica gets its source's list with the copy, and loads only that, however large its own cache.
The list is only a hint, with a checksum and no names: if it is lost or damaged, that costs some misses. Pages, and the keys of a group that is fetched key by key, are not loaded.

After a power cut of all, the members of a chain load it at different times, since each node begins with the chains that it heads. A member that has not yet loaded
a chain forwards the reads that would miss to one that has, in whichever zone. So the misses end when about a fifth of the loading is done.
Next a node takes the chains that no member has loaded. It loads the rest at a low priority (on Linux), as does a node that returns to chains which went on without it.

While it loads, a node spends misses on its clients alone:

- A chain's changes are written back once it is loaded, when that needs no read. Up to 192 MiB of them may wait.
- The log grows rather than wait for a flush. Sweeps wait too.
- Go gets eight more threads than there are cores, since a goroutine that waits for the disk holds on to one. Setting `GOMAXPROCS` turns that off.

The loaders read as fast as the disk allows, and there is at most one for each chain.
The journal has the measurements of [loading](cold-start.md) and of [the reads meanwhile](warm-mates.md), and `BenchmarkLoad` in `internal/store` repeats those of loading.

## Sweeps

An overwritten save stays in its file. A **sweep** walks through the tables, counts what each file still holds, and copies the values out of the emptiest until at most a quarter is garbage, or half of the room beyond the [reserve](#a-full-disk) if that is less.
While the disk has room it leaves more, which halves the copying: up to two fifths, but no more than a sixth of what is free.
One is due whenever the files have grown by 5%, or by 256 MiB if that is more. Once dropped replicas had a sixteenth of the bytes, one starts at once, and aims to leave an eighth. Its moves are spread over the time until the next, and the walk that moves also counts for the next.
It reads the request IDs only once, since they keep even a large reply in the tables.

A sweep reads with no lock held, and a write that overtakes a move wins. A read holds emptied files back for as long as it runs.
A sweep keeps a damaged file until its values are mended. [pacer.md](pacer.md) has the measurements of background I/O.

## A full disk

- A copy of a chain may use half of the reserve, and is put off if it needs more. So is catching up by entries, beyond 32 KiB of new data for a chain. Below an eighth of the reserve, deletes count as such too.
- While a backup or a copy holds the blob files, sweeps take at most a quarter of the reserve, since their moves free nothing yet.
- A table gets no [list of keys](#damage) if that would take the room for compactions, or the second half of the rest.
- A node that starts with a nearly full disk first removes the blob files that are newer than its tables, since it is about to replay their values.
  Below an eighth of the reserve it walks the tables, and removes all that they do not refer to. With under 4 MiB free it gives up `data/ballast`, which holds that much. If another program takes that room too, it cannot start until [some is made](../docs/run/runbook.md#picketdisknearlyfull).
  If it has any blob files, that takes a walk through its tables, at about 10 s a GB, before it serves.
- A node that has been drained compacts its tables and empties its log, but for two segments that it keeps ready.

## The feed

- A block expires once its chain has logged the retention in running time, or the node has run for that long since it stored the block (F5). A file goes by the second measure.
  A block that a release of format 8 wrote has no running time, and takes its first age from its dates.

## Damage

[damage.md](damage.md) has the designs that lost.

- **Cutting out.** Pebble cannot compact past a bad block. So the engine copies all that it can still read within the table's bounds into new tables, which replace those bounds in one step.
  What it could not read becomes holes: spans of a chain's keys, listed in `state.holes`, where a read is an error and never "no such key". Write-backs wait during a cut, and copies and backups from that node start over.
- **Lists of keys.** A block may lie across thousands of keys that other tables hold. So each new table has a `.keys` file, and a cut gives up only the keys that this names: 4,096 in any case,
  and more until the node's holes take 64 MiB (about a million short keys) or a sixteenth of its spare room. Beyond that, or with no good list, it gives up all that the block lies across. A list is synced with its table.
  A bundle's key names its first and last ID, and all between those are given up with it.
  The list also has the ranges that the table deletes. A start puts a table with only those in the place of one that it cannot open, once the keys in its list are holes.
- **Filling.** A peer supplies a hole's keys, and names those that it has lost too, for which the next is asked. No peer need have the whole hole, nor all of a large key, which comes a megabyte at a time.
  Holes of one key each are asked for up to 4,096 at a time, and filled in one batch.
  A peer that is further behind than the log and the feed reach can supply only large values, and none that was written before format 7.

A compaction that is under way when a read of a table fails starts again, since Pebble can drop that error.
While a chain's count of keys is lost, writes count under a second key, from format 9 on.
