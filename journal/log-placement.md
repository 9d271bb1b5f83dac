# The log: inside Pebble or beside it

**Decision: beside it**, in our own recycled segment files, with Pebble's WAL off.
The log inside Pebble is `cd14a78`; the first version beside it is `2d0e453`.

## The problem

With the log in Pebble, a 10 KB save is written four times: as an entry and as a row, each to the WAL
and to a blob file. Entries also share memtables and compactions with rows. At one node's share of the
peak, `BenchmarkPeak` showed 300 MB/s going to disk for 30 MB/s of entries, and memtable stalls, which
stop the log's syncs too.

## Measured

    go test ./internal/store -run '^$' -bench Peak -benchtime 15x [-reads 0]

One store, 25,000 entries/s. Cores include the benchmark's own load. Each pair ran once, side by side, on a
32-core virtual machine that other work kept busy (load average 17 for the first pair, 70 for the
second). Compare within a pair; the latencies mostly show the machine.

| | cores | disk MB/s | sync p50 / p99 ms |
|---|---|---|---|
| writes only, inside | 2.80 | 226 | 12.4 / 64 |
| writes only, **beside** | 1.89 | 99 | 5.6 / 27 |
| with 120,000 reads/s, inside | 5.09 | 271 | 208 / 737 |
| with 120,000 reads/s, **beside** | 3.37 | 105 | 30 / 181 |

"Beside" includes the rest between syncs under load, so its gain is not placement's alone. Neither side
kept up with the reads; `value-cache.md` goes on from there.

One write of 32 KB and its `fdatasync`, in a throw-away program on the quiet machine:

| | CPU µs | p50 µs |
|---|---|---|
| preallocated, never written | 135 | 265 |
| the same, direct I/O | 87 | 159 |
| written before | 54 | 108 |
| the same, direct I/O | 64 | 112 |

So a segment is recycled, or filled with zeros before its turn. We guessed that direct I/O would save
CPU, and on such a file it does not. It stays because it keeps a gigabyte that is seldom read out of the
kernel's cache; that gain is reasoned, not measured.

## What owning the log costs

About 800 lines, and these cases, each with a test:

- **Pebble may be behind after a crash.** Every record says how far its chain was applied, and `Open`
  replays up to there. A segment is reused only when its applied entries are in Pebble's tables.
- **A chain that cannot commit would pin the oldest segment.** Its unapplied entries are logged again.
  The first version carried unflushed *applied* entries forward as well. With a small log that fed on
  itself, and the retention test caught it; now those wait for a flush.
- **A snapshot must void the old log.** A generation number goes into the same ingest as the rows.
- **Damage must not pass for a torn tail.** Frames are numbered, and written one sync at a time, so a bad
  frame before a good one is damage. An empty frame follows the last within a second or two. Damage to
  the very last frame before that, or a missing newest segment, can still look like a shorter log.

## Found on the way

- Pebble 2.1.7 panics at a missing blob file or a bad blob footer, rather than return corruption.
  `damage.go` catches both. A compaction that meets a missing blob file before any read does still panics.
- Pebble takes most damage in its manifest for the manifest's end. The log then rebuilds the state or shows a
  gap; a chain with nothing left in the log comes back older, as from an old disk (C2).
- `MemFS.Link` takes its read lock twice, and deadlocked the crash test against `CrashClone`.
