# Request IDs in bundles, and what the tables cost

## The problem

Short runs hid the tables, since they end before the first deep compaction. `BenchmarkPeak` with 400,000 players, saves of 100 bytes and 120,000 writes a second for 30 s
gave 12.5 s of CPU to compactions, 4.1 to flushes and 5.6 to write-backs, against 10.4 to applying. That is 6 µs for a write on each replica.
Pebble's costs go by the row. A player's rows merge as they sink, but each write leaves a request ID, which stays a row for a day.

## Options

| | Measured | Verdict |
|---|---|---|
| **Make a table's list of keys while it is written,** and not by reading it back | Reading back was 3.5 s of those 16.6 | Done. A copy's tables, and lists of over 16 MiB, are still read |
| **IDs in bundles** | A trial that only wrote them: 14.7 s for those 22.2, in a quieter minute. The rest of that run was 9 to 27% quicker too | Done. See below |
| Blocks of 16 KiB | 16.1 s, but the rest of that run was 21 to 29% quicker too | No gain shown. A bad block would lose four times as much |
| One row for each second's IDs, which Pebble merges | Reasoned | A row has no bound. A client chooses its IDs' times, and transfers' have none |
| Time before chain in Pebble's keys | Reasoned | The only one that ends the rewriting of old IDs, since a flush would overlap nothing older. But copies, holes and cuts all rest on a chain's keys lying together |
| A table for each chain's IDs | Reasoned | 400 small files for each flush, which nothing would ever merge |

## The design

A write-back puts the IDs that are above all in the tables into rows of about 3.7 KB. `engine/bundles.go` has the layout and the invariants. Nothing outside the engine
sees a bundle, so snapshots, digests, backups and supplies are as they were, and replicas need not agree on what is bundled.

- **A bundle's key names its first and last ID.** So the list of keys tells which IDs a bad block took. Without a list, the hole reaches back to the start of the bundle's period of 65 s.
- **A late ID is a row.** A client whose clock is ahead makes all the others late, and they then cost what they did before.
- **An ID that changes leaves its bundle.** Letting a row hide it would have saved a read, but a purge promises to leave no overwritten value.
- **An emptied bundle stays,** until it is forgotten. If it went, a new one could take its range, and damage to the tombstone would bring the old one back across it.

From format 11 on, a bundle [lies in a file](request-id-files.md).

The price: bloom filters cannot tell that no bundle has an ID. So a repeat or a late ID reads a block of each level that has bundles of its minute. That was not measured.

## Measured

`BenchmarkPeak` as above, with `-format 8` and `-format 9` at once on the same four cores. It is one pair, with the folders in memory. Both make their lists of keys in the new way.

| | Rows | Bundles |
|---|--:|--:|
| µs for a write, with the load's own | 13.4 | 10.5 |
| Write-backs, s | 6.9 | 4.7 |
| Flushes, s | 3.6 | 2.5 |
| Compactions, s | 10.9 | 4.9 |
| Applying, which is the same code, s | 9.9 | 9.7 |

The run with bundles ended with 200 MB more in L0, so its compactions are flattered. **Bytes were hardly saved:** both flushed 1.5 GB, and the trial wrote 7% less in all.
An ID and its receipt are mostly random. To halve what a purchase writes would take fewer rewrites, as with time before chain.

## Independent testing

The run in [idle-players](idle-players.md#independent-testing) sent 661,500 repeats, across the upgrade, the rollback, kills, copies, moves, damage and a restore.
An eighth of its IDs were 0.5 to 3,000 s late, and a few were 2 s early. Every repeat got its first reply, and none ran twice.
Bundled IDs of erased tags answered `IDERASED` after a split, a merge, a purge and damage. `TestBundledIDsAgainstModel` passed 60 seeds.

What a lookup costs, in µs of CPU, among 200,000 IDs of ten minutes with the files in memory. Three runs on busy cores. The disk's reads were not measured.

| | Rows | Bundles |
|---|---|---|
| A new ID that is up to 6 s late | 3.4 to 4.6 | 3.2 to 4.0 |
| ... up to ten minutes late | 4.5 to 5.8 | 8.4 to 10.6 |
| ... and to log, apply and write that back | 1.5 to 3.2 | 11 to 15 |
| A repeat of the last 6 s | 2.3 to 2.9 | 3.5 to 4.2 |
| ... of the ten minutes | 6.0 to 9.5 | 6.8 to 12.4 |
