# Slow readers, and how long the store is pinned

**Decision: a streamed read keeps its client's pace only while that costs little. The store measures what open readings pin. When that is too much,
the rest of the oldest reply is made at the disk's pace into a spool, and its reading is closed. A client is cut off only if the spool has no room.**

## The problem

A reply of over 1 MiB is of one instant, so its reading stayed open until the client had read it all. That kept the memtables and tables of its moment,
and every blob file retired since. A tester took a node past 2 GB, filled a disk, and stopped a nearly full node, each with steady readers.
And a stream claimed 260 KiB by a guess from its request, whatever it kept.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| `PinPresent` for streams | It mends the blob files alone |
| Revoke the oldest reading | It cuts off steady readers even beside an empty disk |
| Spool every reply that the socket cannot take at once, and delete the coroutine | It is the shortest. But 200 readers of 100 MB would write 20 GB on an idle node, and a full disk would serve no large read |
| Spool once the pinning costs something | Chosen |

## The rules

`patience` in `pipeline/spooler.go` has them. Times are the stream's age. One stream is dealt with at a time, and then the store is measured again.

| Open readings keep | Spooled after | With no room, cut off after |
|---|---|---|
| Any file, on a disk that is about to run out | | 0.25 s |
| Over one flushed memtable, or more files than there is room for | 0.25 s | 10 s |
| Any file, during a purge or on a nearly full disk | 1 s | 1 min |
| Over 256 MiB of files, or a result whose memory other streams wait for | 1 s | never |
| Any file | 1 min | never |

- **Room** is a quarter of what is free beyond the reserve, plus at most an eighth of the log's and feed's part of the reserve, and at most 8 GiB.
  The reserve includes that eighth, so a spool causes no `NOSPACE`. If the disk fills later, the largest spool is dropped.
- While too much memory is pinned, no new stream opens [of a kind that is slow](bugs/spool_one_reader_bars_large_reads.md). Otherwise they could come faster than they are spooled.
  Once one has waited for a second, those that have no room to spool are cut off at any age.
- A nearly full store does not compact again while the last compaction's old tables are kept.
- A spool's file has no name, and is sealed by AES-GCM with a key that is only in memory. A crash or a purge leaves nothing readable, and damage ends the reply
  instead of changing it. As before, a reply that began before an erasure is finished.
- A read records what it holds (`holdResult`), and its stream claims that. An EXEC [claims for its later commands too](bugs/spool_late_results_pass_memory_bound.md). That is an estimate, so the spooler also adds up what streams keep.

## Measured

Four busy cores, a cache of 64 MiB, and one run each. "Before" is the tester's figure.

| Case | Before | After |
|---|--:|--:|
| 32 readers that start at different moments | over 2,000 MB | 821 MB |
| Blob files for 20 MB of saves, beside one reader | a disk of 1.5 GB | 200 MB at most, in ten looks |
| A nearly full node of 1 GB | stopped | 316 MB free at least, in twelve looks |
| 30 exports of 100 MB | 2,274 MB | 550 MB |
| Live heap beside 200 readers of a union | 1,020 MiB | 127 MiB |
| 300 readers of a function's reply | 1,440 MiB | 580 MiB |
| 500 clients that watch and then block | 2,030 MB | 464 MB |

`TestNoKindOfRequestTakesANodePastItsCacheAndAGigabyte` drives 22 kinds of request from 300 slow clients each, and then all at once. The node peaked at 836 MiB.

On three nodes, three slow readers of a hash of 138 MB, one of them forwarded, got the very bytes of a fast reader, though the tag was erased and purged meanwhile. The purge took 2.7 s.

## What it cost

- Each piece after the first is copied once more, since the spooler may use its buffer again. This was not timed.
- A spooled reply is written and read once. On a nearly full disk a reader that takes over 10 s can be cut off, where it used to endanger the node.
- Only about five of the largest unions are open at once. The others wait until those are spooled, for about a second each.

## What went wrong

- `iter.Pull` keeps the last value that was yielded, so streams kept a piece that they had sent. `TestSlowReadersHoldUpAnotherStreamForOnePieceAtMost` caught it, with 117 MiB against 113.
  It now measures 98 to 102.
- The test's first version waited for 80 MB of pipelined writes beside each kind of client, and had not ended after ten minutes. Which kind slowed them most was not found.
  Its writes now run beside the clients for as long as those do, so it turns the memtables over less.

## Not solved

- An export counts its commands before its first byte, which takes about 3 s for 220,000 keys, and holds one of the four piece makers meanwhile.
- The store cannot tell a stream's pinned tables from a backup's. During a backup a stream may be spooled, or cut off on a full disk, needlessly.
