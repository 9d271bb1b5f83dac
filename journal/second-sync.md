# Winning back the log's second sync

**The decision.** A busy node makes a group commit in every other round (2f447ff). That is one sync for each round again, and
the log's files and promises are as they were. A quiet node still takes two syncs for each write.

## The problem

After each frame the log syncs a note, `log.synced`, so that [damage to its last frame](bugs/known_last_frame_damage.md) does not pass
for a torn write (D4). Two pairs of clusters, with and without the note, had put its cost at 5 and 6% of a node at the peak.

Medians of 300 calls of a small C program, on ext4 in a virtual machine that others used too (measured):

| | Takes, µs | CPU, µs (mean) |
|---|--:|--:|
| A direct write of a page, and `fdatasync` | 199 | 64 |
| The same in one call, with `RWF_DSYNC` | 184 | 57 |
| The note of 400 chains, buffered, and `fdatasync` | 222 | 78 |
| The same, direct | 201 | 65 |
| Two direct writes to one file, and one `fdatasync` | 273 | 89 |

## Why one sync cannot simply do (reasoned)

If the frame and its note share a sync, a power cut can leave the note and tear the frame. The disk then looks just as it does after
damage to an acknowledged write. So either the note follows the frame, or the frame is written twice.

## The options

| | Gains | Why not |
|---|---|---|
| **The next frame is the note,** since it has the tips. The replicas are told a round later | 1.047 and 1.058, in pairs of an earlier prototype | The two records of an entry become neighbours in one file. A file that is cut short, or one bad extent, takes both, and `log.synced` is stale for as long as the node is busy. That is a weaker promise |
| The note in the segment's first page, synced with the next frame | 89 µs a round in place of 142 | It is lost with its file. And it costs more than the choice below, which takes 65 |
| Frames that alternate between two files | As the first, and sound | It changes the index, rotation and recovery, for no more gain than the choice below |
| Tell a torn sector by its old content, as etcd does | The whole sync | Zeros and lost writes are common kinds of damage, and look like old content |
| Take every bad last frame for damage | The whole sync | A plain power cut could stop a chain for good |
| A copy of the frame in the note, both written side by side | One wait in place of two, and no CPU | It doubles the log's bytes, and erasing a player would have to reach the note. **It is still the best idea for a lone write,** and was not built |
| **Half as many group commits (kept)** | 1.043 in one pair, at 60,000 operations a second on crowded cores | See the price |

Only the first and the last were built. The first delays each write by a whole round, and that is what showed the last: if a write may wait
2.5 ms longer, it can as well wait for a group commit every 5 ms. The slowest of five disks then reports after 4.2 ms on average,
against 4.6 for the first option and 2.1 before, each plus the syncs (reasoned).

A longer `--round` is not the same. A write waits for the links five times and for the disks once, so the links keep their 2.5 ms.

## The price (reasoned)

- A busy node's write takes 2 to 3 ms longer. From 200 entries a round (80,000 writes a second) the syncs hardly count, so every round has a group commit.
- Keys stay dirty about 0.3 ms longer, since the members' syncs lie further apart. Putting all nodes' syncs on one beat would make that 0.7 ms:
  half the writes would be on their way down the chain at the beat.

## Two smaller savings

- For each note, the writer listed and locked all 400 chains. It now keeps the tips, and changes those of the last frame (73160f2).
  With data folders in memory, the note fell from 2.2% of a profile to 0.5%.
- The note bypasses the page cache (7738110), which saves the 13 µs of the table. The file is now a whole number of pages, which `f1a3a4a` reads too.
