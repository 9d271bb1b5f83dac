# A full disk

**Decision: a node keeps a reserve of disk. While any member is down to it, the head answers `NOSPACE` to writes that add data** (rule W8).
Reads, deletes and repeated TXNs go on, and the node frees all the space that it can. The code is `store/space.go`, `chain/space.go` and `command/space.go`.

## The problem

A node stopped when its disk was full, on the theory that its chains go on without it. But replicas hold the same data, so they fill together.
Then nothing would start: each attempt replayed the log's large values into new blob files, ran out of room, and left the files. A reviewer added 300 MiB five times, in vain.

## Options (reasoned)

| Question | Chosen | Not chosen |
|---|---|---|
| Who refuses? | The head, on its members' word. It works with no manager | The manager, as etcd's alarm does: it needs a majority, and is too slow for a small disk. A member alone: it would stall deletes too, and be removed |
| When does the head hear? | In each promise, and after each sync of a member that is nearly full | In promises alone. Those come every 125 ms or more, in which a fast writer fills the reserve of a small disk |
| What adds data? | A list of the commands that only remove, as in Redis | Judging the effects by their size: a delete also writes a count or a receipt, and the head does not know how large the old value was |
| When is a write judged? | After it has run, and only if it had an effect | Before: a repeated TXN could not be told from a new one |
| Which error? | `NOSPACE`, which stock clients hand to their caller | `TRYAGAIN`, which they retry by themselves, out of order and for hours |
| How large a reserve? | What the store needs in order to work, about 3 GiB | A tenth of the disk: a laptop with 40 GB free would take no write |

A TXN whose REQUIRE fails is refused too, since storing that outcome adds data. A transfer that has begun is still settled, and its delivery waits for room.

## What kept space from coming back

- **Garbage below the usual limits.** A sweep leaves a quarter, and Pebble compacts only when new tables arrive. A nearly full or drained node now sweeps to a thirty-second and compacts by itself.
- **The newest blob file** was never swept. It is now ended when the disk is nearly full, or when nothing refers to it.
- **Snapshots.** A file was closed when Go's collector found no view of it, and a view led to all later ones. One backup thus held every file written after it began: 2 GB for 125 MiB of data.
  Files are now counted. A read adds one to a counter, and a snapshot pins the files that exist as it starts. Moving a snapshot's values out of those too would need a table of where each went, and was left out.
- **Failed starts.** A start on a nearly full disk first walks the tables, and removes the files that they do not refer to. The change feed's links to those files had the same fault.

## Measured

`TestANearlyFullDiskRefusesOnlyNewData` gives one node of three a tmpfs of 128 MiB, and has eight clients write as fast as they can.

| Values | Taken before the refusal, in four runs |
|---|--:|
| of 100 KB, in blob files | 93 MB |
| of 1 KB, in the tables | 45 to 46 MB |

**The first version failed that test.** Its reserve counted the tables as of a second before, and not the changes in memory. It took 74 MB of small keys, refused more, and then filled the disk by flushing them.
Small keys fill only a third of so small a disk, since compacting may need their size again. That part of the reserve stops at 1 GiB.

## The reserve was too large on a small disk

On disks of 8 GiB, nodes refused writes with about 4.9 GB in use. Two things were wrong with the sum (reasoned from the code; a test covers each).

- It kept 2 GiB for the log and the feed to fill, but on such a disk they take half a GiB each. That part now follows their size.
- A compaction was counted twice: as the GiB that is kept for it, and again as the files that it had written into that GiB. So a node refused writes up to a GiB early, for as long as a large compaction ran.

Such a disk now keeps about 2.1 GiB at rest, and 1.1 at the height of a compaction. Disks of 16 GiB or more gain only from the second change.

## Left open

- The simulator has no full disks. One story and the test above cover W8.
- The planner does not know how full a disk is. It may choose a node that then puts the copy off, and says so in its log.
- Request IDs that are kept for good cannot be deleted, except by erasing their player.
