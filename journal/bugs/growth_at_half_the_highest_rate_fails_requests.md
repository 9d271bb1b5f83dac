# Growing at half of the highest rate can fail requests

**Open.** `bench/measure grow` shows it, on 32 cores.

- **Who can meet it.** A cluster that adds nodes and splits its chains while it is already outside the latency limits.
- **How it shows.** One run had 807,000 operations a second and 100,000 players. Its p99s were 10.5 ms for reads and 25.6 for writes before it grew, and 167 and 1,894 over the whole run.
  After seven minutes only 28 of 32 splits were done, and we stopped it. It counted 1,791 `INDOUBT` and 7 `UNAVAILABLE`, and the generator gave up about 68,000 requests. Some of those, and its 6,184 failed connections, may be from the stop.
  A run at 597,000 a second, with 15,000 players, failed no request.
- **Cause.** Not shown. Ten nodes shared one disk, on which a bare sync took up to 1.1 s. Moves also slow down while clients wait, which makes the bad spell longer.
- **Mended in part.** A write that waits 1.3 s for a disk gets `INDOUBT`, and the same wait started a move's whole copy again. Copies now outlast that: see [the second look](../growing-under-load.md#a-second-look).
  A later run finished its splits with no error. But its machine gave 484,000 a second and its disk never stalled, so it does not show that this bug is gone. Its p99s were still 3 to 19 times the usual.
- **What to do.** Grow before the cluster is that busy, or in a quiet hour.

## Beside `07516e4a`

`PLAYERS=15000 WARMUP=2s WITHIN=300s bench/measure grow`, in turn on 32 quiet cores. No run failed a request, and each ended all 64 moves.

| Build | Operations a second | The longest request, ms | The whole run, s |
|---|---|---|---|
| `07516e4a` | 464,743, 517,733, 561,802 | 440, 281, 276 | 213, 226, 235 |
| `e1856781` | 554,078, 505,768, 536,595 | 169, 232, 545 | 257, 243, 271 |

The release passes too, so these runs do not show that the bug is gone: it was seen with 100,000 players, and a disk that stalled.

An earlier set had a limit of 220 s, which killed two runs of each build, and left their data behind. The release's first run failed nothing at 473,000 a second.
The last of `e1856781` got 26.6 million `NOSPACE` at 573,000, and did not finish merging. A run takes 16 or 17 GB, and such a machine has 78 free, so four runs' leftovers explain that.
