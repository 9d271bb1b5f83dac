# Writing a save once

**Decision: a segment of the log can be a blob file too, by a hard link, and emptied blob files become segments** (`store/sharing.go`, `wal/share.go`, `blob/adopt.go`).
A node writes 2.07 bytes for each one that it logs, in place of 2.8. **The aims were 1.7, and a folder of 1.4 times its live data. Both are missed.**

## The problem

At the peak with real saves, five nodes wrote 444 MB/s to their one disk, and made it discard 252. The disk could not keep that up with no Picket either: a bare
`fdatasync` took over 10 ms in 214 of the 230 seconds that missed the write limit, and in 2 of the 198 that kept it. Only taking bytes off the disk had helped.
Of the 2.85 bytes written for each byte of entries, 1.05 were the log, 0.84 the values' second copy, and 0.42 the sweeps' moves.

## The options

| | Bytes | Judged |
|---|--:|---|
| Log a reference, and sync a blob file | 15 to 19% fewer | [Built earlier](pacer.md#writing-a-save-once). It tripled a sync |
| The log is one ring, and a cleaner rewrites its oldest part | 6 to 9% fewer | Built in the prototype. The cleaner cannot choose the emptiest part |
| Rename a retired segment into the blob folder | As below | References are made long before that, so they would need a second form, and the feed could not link the file |
| **Give the segment a second name before its first frame** | **26% fewer** | Built. References, the feed's links, sweeps, pins, mending and copies need no change |
| The same, but sweeps punch holes in place of moving values | About 1.6 (reasoned) | **Not built.** It alone could meet both aims. But no file could be reused, so every sync would carry metadata, and each overwritten save would be a small discard |

## One rule, which the file system keeps

The log, the store and the feed each keep a file for their own time, and any of them may be the last. I first meant to put the blob file's number in the segment's name,
and to ask the feed for its links. That is three records of one fact, and a crash or a copy of the folder can set them apart.

**A file is written over only while the log has its only name.** So a start needs no new recovery, and no file has a new layout. Two things make the count final:

- A name that is removed can come back in a power cut, so both other folders are synced first.
- A reader of the feed may still have the file open, so those are waited for. The store's own readers have ended before it gives up its name.

`e1856781` recycles a segment without looking, so nothing is shared before format 11. A reused file gets a new salt, so nothing in it passes for a frame.
A purge first empties the log's free files, and until it ends the log neither takes nor shares any. A shared file always has garbage, so a purge always rewrites it.

## When it pays (reasoned)

- **The rest of a shared segment is garbage from the start.** With few saves, sweeps would copy them out at once. Hence two thirds; the main job has 80%.
- **A new segment costs its zeros,** 1.05, which is more than the copy that it saves. So a store that only grows goes on as before, with large and full files. It shares as much as sweeps have freed.
- **A flood gets no zeros,** and so shares from its first seconds, if [15/16 of it are values](#the-debt-of-a-load).
- **Segments are small,** so there may be only 4,096 blob files, or 128 GB of shared ones. A node with more young saves than that shares only a part.

## Measured

One node took all 25,000 writes a second of the peak, as each of five does, with 25,000 players (1.15 GB of saves) and a feed of 256 MiB. Its disk was a loop device of its own, with ext4 and `discard`,
and the first two rows are that device's counters. The others are the sizes of new files. It is one run of each, for 45 s after 75, of one build with and without sharing. Both ledgers were correct.

| MB/s, for 31 of entries | Without | With |
|---|--:|--:|
| **Written to the device** | **86.8** | **64.4** |
| Discarded, as the device counts it | 86.8 | 63.9 |
| Segments | 32.7 | 32.6, all shared |
| Other blob files: new values, and moves | 39.3 | 16.5, all moves |
| Tables | 7.0 | 7.0 |
| The feed | 3.8 | 3.8 |
| The log's note, and the file system | 4.0 | 4.5 |
| The folder, GB: mean and most | 3.38, 3.63 | 2.87, 3.06 |
| Cores | 1.36 | 1.23 |

An earlier pair, in which no compaction fell, wrote 74.8 and 63.1 MB/s, for 24,000 and 26,000 writes a second, and discarded 139 and 46. That build still had the fault below.
The device counts two to three times the discards that the deleted files explain, and I did not find out why. The cores were shared, so the last row is a hint.

**It costs about a millisecond.** Two nodes ran side by side on the real disk of a busy host, on two cores each, at a quarter of the peak's sizes and rate. From 60 to 120 s the median second's
write p99 was 12.7 ms with sharing, and 11.3 without, in one run. A shared segment is written through the page cache, since its values are about to be read.
In 200 bare writes of 160 KiB with their syncs, in turn, that took a median of 0.34 ms and 99 µs of CPU, against 0.30 and 53 with direct I/O.
The flood of 100 KB saves on five nodes ran on three cores, which it saturates: writes waited 8.7 s, against 9.2 before.
On four cores they waited 5.8 s, and 9.0 without sharing, though that run was offered a third more. The aim of 1 s has not been shown.

Three nodes took saves of 100 KB while they shared their segments. One was killed, then all, and then they were purged. The ledger was correct, the replicas were equal, and none found damage.

## What went wrong

**I compared the values that had been applied by the time a spare was ready with the size of the segment before it.** A spare that was late saw too many, and the next too few.
So sharing stopped at random, most often just as a sweep offered its files. A test in which only 72% of the saves were written once showed it. Both are now counted over the same time.

The test of purging, with a power cut added, found that a purge did not sync the removal of its old tables and blob files. It does now.

**With the default feed, nearly all of the gain was lost.** The run above had a feed of a quarter of the log. One as large as the log lets go of a file a few segments after the sweep does,
and the log deleted each free file that still had another name, and then wrote zeros. Those now wait. This is the peak at a quarter of every size and rate, in MB/s at the device, from 100 to 170 s, one run each:

| Saves, beside a log and a feed of 256 MiB | Not shared | Free files deleted | Free files wait |
|---|--:|--:|--:|
| 230 MB | 20.9 | 20.1 | 16.4 |
| 690 MB | 22.5 | | 16.3 |

`/proc/PID/io` even showed 35, since a small frame made a whole large folio of the reused file dirty. The file's cached pages are now dropped first, and the two counters agree.

**Where links work but are not counted,** nothing was shared, yet files were reused, and the feed's values written over. No file is reused now until a segment has been adopted.

## What a second reader tried

Three nodes on loop devices shared their segments under checked saves of 100 KB. They met power cuts of one and of all (ext4 shut down without its journal), kills, a pause, a partition, a split, a backup,
`cp -r` and `cp -al` of a folder, a full disk, rot in shared files while running and while stopped, and a rebuild of the managers. Nothing was lost or wrong, and only the rot was reported as damage.
After a purge and a power cut, an erased player was only in the feed's files, until those expired.

Of 27 faults made by hand, 13 passed the tests of sharing, among them a missing sync of either folder. Twelve now fail one. The last is a check of sizes in `Locate` that the contract of `Apply` makes needless.

## The debt of a load

[On 21 machines](twenty-one-machines.md) the build with sharing wrote 42% more than `e1856781`. One node took such a node's share here: 47,600 players (2.26 GB of saves), and then 5,950 writes a second.
It is one run of each on the real disk. "In all" is `/proc/PID/io`, and the parts are the sizes of new files.

| | `e1856781` | Every flood is shared (`eba6c2f8`) | **Only one with little garbage** |
|---|--:|--:|--:|
| Loading: GB written in all | 6.48 | 3.18 | 5.40 |
| The folder then, GB | 3.62 | 2.88 | 3.63 |
| Garbage in its blob files | None | **15%** | None |
| The next 30 to 60 s: MB/s in all | 15.9 | **24.6** | 17.7 |
| Of that, the log's frames | 8 | 8.6 | 8.3 |
| **Zeros for new segments** | 0 | **8.6** | 0 |
| The values' second copy | 6.2 | 5.9 | 6.2 |
| The feed; tables; the rest | 1.0; 0; 0 | 1.0; 0.4; 0.5 | 0.9; 0.7; 0.5 |

**The cause was zeros.** The load was a flood, so all of the log's 1 GiB had become blob files. None could be recycled, no sweep had freed any, and so each next segment was made of zeros, and was not shared.
At that rate a lap of the log takes 130 s, and the runs took 100. There were not more or smaller syncs: the frames took the same bytes. The last column's 11% more are a flush of the tables, of which the old build's 40 s had none, and the files of request IDs.

The debt is paid once, and is less than the load had saved. **The garbage was the worse fault.** A load overwrites nothing, so its garbage stays until the disk fills. Sweeps must then copy six bytes to free one, beside the clients' traffic (reasoned).

| Option | |
|---|---|
| Share each segment that has cost its zeros | A store that only grows would write a tenth more for good, and keep the garbage (reasoned) |
| Share a flood while the disk is nearly empty | Keeps the quick load, and also the debt, and some garbage (reasoned) |
| **Share a flood only if 15/16 of it are values** | Built. **It gives up most of the gain in loading players,** whose share is 86% |

A flood of saves of 100 KB is still shared, and still leaves the debt: its next 40 s wrote 83 MB/s in place of 51.

At a whole node's 25,000 writes a second, with 50,000 players and the default feed, the last three minutes of five wrote 57 MB/s: the log 31, moves 16.5, the feed 3.7, tables 2.6, and request IDs and lists 2.7.
That is 1.85 for each byte of the log, and the folder was 5.4 GB, or about twice its live data. **So both aims are still missed.**

## What stands in the way

- **A flood of large saves [leaves a debt](#the-debt-of-a-load)** of one lap of zeros.
- **A feed that is many times the log** keeps its links too long for any file to be reused. Segments then cost their zeros, which is about a tenth more than without sharing (reasoned).
- **Moves are 0.53.** Moved values now have files to themselves, which [gains nothing](fewer-bytes.md#sweeps-are-not-the-lever) when every player is active. With no moves the figure would be 1.55.
  Less garbage means more moves, so the two aims pull apart: files of 1.4 times their live bytes would about double them (reasoned). Only punching holes escapes that.
- Files of moved values are still made new, and a third of the emptied files are deleted.
- The price: damage to a shared file takes a value together with its entry, so the node's own log cannot mend it. Its peers do.

It added about 450 lines, and 620 of tests.
