# The store's thresholds and rare cases

[storage.md](../docs/design/storage.md) describes the store. This file has what only someone who changes it needs.

```mermaid
flowchart LR
    entry([entry]) -->|1. sync| wal[("write-ahead log")]
    entry -->|"2. apply, once committed"| apply{{Apply}}
    subgraph memory
        cache["cache: whole records"]
        changes["changes: deltas"]
    end
    apply --> cache
    apply --> changes
    apply -->|values over 1 KiB| blobs[("blob files")]
    changes -->|"3. write back, in sorted runs"| tables[("tables: Pebble")]
    tables -.->|"at start-up, or on a miss"| cache
    wal -.->|after a crash| apply
    cache ==> read([read])
    blobs ==>|one pread| read
```

## Records

A record has two bytes beside each field. In the cache, a record of 512 bytes or more has an index, and a checksum for each part of about 200 bytes. That adds up to 5% to its size,
and reading or changing one field touches one part.
A reference to a large value has 19 bytes. It includes the value's first byte, which has its type, so SET, DEL, EXISTS and TYPE never read the value.
A large key is a **stub** with rows, so one field costs the same among a million as among ten thousand. It stays in that form until it is deleted.
The schedule of deadlines is read only when something is due.

## Request IDs

- **A UUIDv7** sorts by its time. Those that are newer than all in the tables are written in **bundles** of about 70. From format 11 on a bundle goes
  to a file in `data/state.ids`, which has four minutes' IDs of all chains and is never compacted. The tables keep one short row for each bundle.
  A file is removed once its IDs have been forgotten. A purge rewrites the files that have any garbage.
  So a chain that leaves a node gives that room back over a day, or at a purge. While half of the disk's reserve is gone, new bundles stay in their rows.
- **A UUIDv7 that comes late,** changes, or arrives in a copy has a row of its own.
- **Any other ID** has a row for good, which compactions keep rewriting. `picket_untimed_request_ids_total` counts them.
  A filter in memory tells that one is new. The filters take up to 96 MiB, for about 100 million IDs, and are made again after a start.

## Writing a save once

The log is a row of files, or **segments**. From format 11, a segment can be a blob file too, under a second name, so that its values need no copy.
The files that sweeps empty then become segments again, in place of being deleted. A node shares its segments while all of these hold:

- Large values are two thirds of the log's bytes.
- Sweeps free as much as the log takes, or the log takes over 64 MiB a second.
- The disk has twice its reserve free, and room for a quarter of garbage.
- The node has fewer than 4,096 blob files, or a sixteenth of its limit on open files if that is less.

A file is written over only while the log has its only name, so the file system must count hard links; on any other, nothing is shared.
To copy a stopped node's folder without taking more room, keep them (`cp -a`, `rsync -aH`).
[Measured](writing-a-save-once.md), a node then writes 2.1 bytes for each one that it logs, in place of 2.8.
After a bulk load it writes more instead, until the log has gone round once.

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

The log grows while it waits for a checkpoint, and waits for a flush only once it has grown by half.

A read that hits the cache takes no lock of the chain's. On a miss, the read takes the key's changes and a view of the tables under the chain's lock,
lays the changes over the tables, and offers the result to the cache. Keys that are read together are all taken under that lock, and so belong to one instant.
A read of a key that an entry has just changed waits for the rest of that entry, so that the next read cannot show less.

A node that has misses keeps a **directory** of its tables, of up to 64 MiB, which leads from a player straight to the blocks. It covers about 15 GB of records.
Pebble serves what lies beyond that, and the players who have been written since the last flush or two.

Any member can answer a read, so a node **passes** one that needs its disk to another member of its region:

| When | To |
|---|---|
| The player is new to this member. From their second visit on, it fetches them itself | The head. A login is then fetched once, however the client spreads its reads |
| Its disk takes over 20 ms for a read | A member that has been quicker. It tries its own disk again after 40 times that long, and within 10 s |

A read is passed once, keeps its place in the connection's order, and is served at home if that fails. The Go client picks its members itself,
so only a slow disk passes its reads. None is passed after `PICKET DIRECT`.

**A crowd of idle players gives way to the others.** Misses compute on a third of a node's cores (at least one), and on as little as a quarter of that
while other work wants them. Writes, large values, and the misses of a connection that has few, have readers of their own.

## The cache

- **A miss fetches the player.** It reads the key's **group**: all the keys of its hash tag, and of any tag with the same hash. So a login's pipeline waits for the disk once.
  Each table's index says which blocks have the group. Any later miss fetches the group again. A group of over 64 keys or 64 KiB is fetched key by key.
- **The cache then knows what is absent.** It keeps a **roster** of the group, which is a bloom filter of its keys. Apply adds a key to that before it makes the key.
- **Keys that are read again stay.** A key is **proven** once it has been read twice, a while apart, or is fetched for a player who has a proven key.
  Proven keys are safe in about four fifths of the room. Logins and exports replace only each other in the rest.

The journal has the designs and measurements of [misses](idle-players.md) and [pages](pages.md).

Nothing else can push small keys out of their share. Pebble's indexes and filters are 0.75% of the records, so its share holds those of twelve times the cache.
Scans, sweeps, backups and copies cache nothing. A write to an idle player makes the head fetch the player, and the other members neither read nor cache the changed keys.
The store takes a quarter of the limit on open files. Blob files beyond a sixteenth of the limit are opened when they are read.

`picket_small_keys_missed_again_total` estimates the misses of keys that also missed in the five minutes
before. The note in status appears when these pass 1% of the requests.

On Linux the cache and the lower half of Go's heap use huge pages, if the kernel allows them (`madvise` or `always`). For the heap that saves about 4% of the CPU,
but a quiet node takes 20 MB more with one chain, and up to 160 MB more with 400. If you set `GOMEMLIMIT`, Go manages the heap, and the bound of 1 GB is yours to keep.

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

1. **Open.** The node reads its whole log, and applies again what the tables lack. That takes about a second, plus the time to read up to 1 GiB. The node then serves.
2. **Load.** The node fills its cache, beginning with the chains that it heads, and with the players that were in use. It stops after those players if its
   small keys take a quarter more on disk than their share of the cache, so idle players add no time. Otherwise it loads as many keys as fit.
   Each GB costs 4 to 6 core-seconds, and 0.9 GB of reading.

## Sweeps

An overwritten save stays in its file. A **sweep** walks through the tables, counts what each file still holds, and copies the values out of the emptiest until at most a quarter is garbage, or half of the room beyond the [reserve](#a-full-disk) if that is less.
While the disk has room it leaves more, which halves the copying: up to two fifths, but no more than a sixth of what is free.
One is due whenever the files have grown by 5%, or by 256 MiB if that is more. Once dropped replicas had a sixteenth of the bytes, one starts at once, and aims to leave an eighth. Its moves are spread over the time until the next, and the walk that moves also counts for the next.
It reads the request IDs only once, since they keep even a large reply in the tables.

A sweep reads with no lock held, and a write that overtakes a move wins. A read holds emptied files back for as long as it runs.
A sweep keeps a damaged file until its values are mended. [pacer.md](pacer.md) has the measurements of background I/O.

An emptied file goes once no [reader](spools.md#the-rules) may need it. A backup or copy holds only the files that existed when it began that chain, at worst doubling their size.

Deleted small keys give their room back within about three minutes, once they are a seventh of the node's keys. Fewer wait for Pebble's own compactions.

## The pacer

Each job asks for a rate:

| Job | Asks for, in a second |
|---|---|
| A flush or a compaction | three times the rate at which rows arrive, and at least 24 MiB; more as Pebble falls behind, and no limit while someone waits for it |
| A sweep | what ends it as the next falls due, and at least 16 MiB; more once it is late |
| Copies in, copies out, backups | `--copy-rate` each |
| `picket verify` | 200 MiB |
| Readers of the change feed | 48 MiB |
| A scrub | 32 MiB |

A job gets its whole rate until the log's syncs take twice their usual time and over 4 ms. Its share then falls with the square of their slowness, but not below an eighth.
`picket_disk_background_share` shows the share.

## A full disk

- A copy of a chain may use half of the reserve, and is put off if it needs more. So is catching up by entries, beyond 32 KiB of new data for a chain. Below an eighth of the reserve, deletes count as such too.
- While a backup or a copy holds the blob files, sweeps take at most a quarter of the reserve, since their moves free nothing yet.
- A table gets no [list of keys](#damage) if that would take the room for compactions, or the second half of the rest.
- A node that starts with a nearly full disk first removes the blob files that are newer than its tables, since it is about to replay their values.
  Below an eighth of the reserve it walks the tables, and removes all that they do not refer to. With under 4 MiB free it gives up `data/ballast`, which holds that much. If another program takes that room too, it cannot start until [some is made](../docs/run/runbook.md#picketdisknearlyfull).
  If it has any blob files, that takes a walk through its tables, at about 10 s a GB, before it serves.
- A node that has been drained compacts its tables and empties its log, but for two segments that it keeps ready.

- Once only the reserve is free, a node sweeps until a thirty-second is garbage, and compacts its tables after any deletes.
- On a disk of under 16 GiB, the log and the feed each take a sixteenth.

## The feed

- A block expires once its chain has logged the retention in running time, or the node has run for that long since it stored the block (F5). A file goes by the second measure.
  A block that a release of format 8 wrote has no running time, and takes its first age from its dates.

Each applied entry joins its chain's **block** in memory. A block ends at 64 KiB, at a write-back, or after a time, and is appended to shared files in `data/feed`.
Those are removed whole, oldest first, by [age and size](../docs/use/feed.md#retention) (F5). Memory holds the open blocks, and about 130 bytes for each other block.

- A large value is not written again. The block has its reference, and the feed has a hard link to the blob file, which thus outlasts a sweep.
  Once only the feed has that file, all of it counts against `--feed-size`. If that wastes over an eighth of the limit, the needed values are copied out.
- A copied feed is cut into small files of its own. For lack of room those go by their entries' dates, whichever chain came first.
- The files are synced whenever the blob files are, so a crash loses only what the log will replay.
- `data/feed/ages` has the node's running time, and each chain's last expired entry. If it is lost, entries only stay longer.
- If a block has a bad checksum, the other members serve its readers, and supply it for copies.

## Crashes

- A shared segment has its values synced before they are applied. Before a file is written over, the folders that had its other names are synced.
- A blob file's number is never reused, since a reference to a lost file must not lead into a new one. Every checkpoint stores the next number.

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

A file that is cut short or missing counts as damaged too.

| Damage to | Costs | Is mended by |
|---|---|---|
| A blob file | Reads of the damaged values | Fetching each from a peer, or else from the log, unless the file is that very segment |
| A table's block or index | Uncached reads of its keys or, in a large key, its fields | Replacing the table at once, and then filling its holes |
| A table's footer, or the whole file | The same: for its listed keys if a start finds the damage, otherwise for all within its bounds | The same |
| A file of request IDs | Requests with an ID in the range of a bad bundle | Filling those ranges, as holes |
| The table of checkpoints | Nothing | A note beside the tables |
| A log record whose effects are in the tables | A learner asks another member | Nothing |
| Any other log record | That chain's replica, after a restart | Fetching the entry, or giving it up if that loses no write (D4). `data/reach/` then notes where the log had ended |
| Pebble's manifest, or its marker files | Nothing | The mirror in `state.mirror`, or new markers |
| Both copies of the manifest, or both in `state.holes` | The node's data | Setting it aside in `damaged/`, and copying every chain |

- **What a list holds.** A block may span thousands of other tables' keys. So each table has a `.keys` file with its keys, hashes of whole records, and deleted ranges,
  and only listed keys become holes. `state.sums` keeps their hashes, and `state.lists` copies for tables up to 48 MiB.
  With no good list, or beyond about a million lost keys (fewer on a full disk), the whole span becomes a hole.
- **Patching.** If the new tables do not fit the disk, the node notes the bad table in `state.uncut` and stops. Its next start rewrites that one file without
  its bad blocks. It cannot patch a table of large keys' rows, one that an earlier replacement has split, or one with a bad index.
- **The log.** Each frame starts with the last positions, or *tips*, of the chains that the frame before wrote to. Once a second a frame has the tips of all chains,
  and how far each is applied (C5). `log.synced` has all tips too, and is synced before any replica hears of the frame. Recovery keeps every good record of a bad
  frame, and the tips show what is gone.
- **Scrubbing.** Each chain's replicas are [read and compared](../docs/run/backup.md#verify) once a week. Any damage also starts a scrub of every block and value on that node.

`DBSIZE` is refused while a chain's count of keys is lost. A new replica is copied without the lost values and keys, and goes on asking for them. A node whose older
copy may have the keys of a hole keeps that copy, and does not join.
