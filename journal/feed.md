# The change feed: files of its own, which link to the saves

**Decision.** A cursor is a position in the chain's log. Each replica keeps its applied entries in append-only files beside the log, bounded by age
and size, and a new replica copies them. Large values are not written again: the feed has hard links to the store's blob files. Readers poll.
Age has since become [running time](feed-age.md).

## The problem

A reader must go on from its cursor with no gap, on any replica, even after all five were replaced. And the main job, which reads no feed, must hardly pay for one.
`docs/design/storage.md` had said that "a change feed can read the log, as learners do". That was the first wrong guess.

## Where to keep it

| Option | Verdict |
|---|---|
| The write-ahead log | Free, but a copied replica's log starts empty, so a paused reader falls off in any rolling replacement. It also takes 16 bytes of memory for each entry, is scanned whole at each start, and is written past the page cache. Reasoned; not built |
| Rows in the chain's state | Snapshots would carry it for nothing. But every entry would go through Pebble's compactions, and backups and digests would have to leave it out. Reasoned; not built |
| Files of its own, with whole entries | Built: `6e554de`. A third more bytes went to the device |
| The same, with links to the blob files | **Chosen.** 4% more bytes |
| Off unless asked for | Free, and what most databases do. But `picket feed` would then fail on a new user's `picket dev`, and history cannot be turned on afterwards |

Measured with `bench/measure few-players`, with 5,000 players at 250,000 operations a second for 12 s, alternating with a build whose retention is 0.
The machine was shared and overloaded, so latencies and CPU per operation varied by over 10% between like runs, and say nothing.

| | MB written to the device, feed on | off |
|---|---|---|
| Whole entries | 2,949 and 2,858 | 2,123 and 2,242 |
| With links | 2,184 and 2,164 | 2,079 and 2,080 |

Saves are a tenth of the writes and four fifths of their bytes, which I had not weighed before the first measurement.
In one CPU profile of a node at 150,000 operations a second (684 samples), gathering entries took 1.0% and writing them 0.7%.
Blocks have had their room in advance since, which was not measured again.

Links keep the two owners apart. The sweep knows nothing of the feed, and removes a file when the store is done with it. The price is that
a link can hold a file of which the feed needs little, so such files count in full against `--feed-size`.

## Greedy readers

I had only thought about slow readers. So I started 300 that each pipelined 200 pages and read none, beside 100,000 operations a second on five nodes and 12 shared cores.
Once their sockets were full they cost nothing. But filling those did, and the limit on a node's readers had to come down. One run each, on a noisy machine:

| A node's readers share | Read p99 of each second, before they start | while they are being served |
|---|---|---|
| 256 MiB a second, 8 at a time | 2 to 7 ms | 121 to 242 ms, for 4 s |
| 48 MiB a second, 2 at a time (chosen) | 2 to 4 ms | 2 to 10 ms, and 25 ms in one second |

## Smaller choices

- **Retention is a node's flag, not the cluster's setting.** Those are fixed at `picket init`, and disks differ. Replicas then keep different amounts,
  so a node that lacks a page asks the other members, and says `FELLOFF` only if all do. That also makes a damaged block, or one node's wrong clock, no reader's concern.
- **No `BLOCK`.** A blocked command holds its connection, so following 400 chains would take 400 of them. Polls pipeline on one for each node.
- **Changes are Redis commands.** Everyone can read them, `TAGEXPORT` shares the code, and one property test covers both: replay them, and compare.
  That needed `DEL` to log one `Clear`. It used to delete a small collection field by field, to spare Pebble a range tombstone that records had already made needless.
- **A page is a read like any other,** with the lease and the tail's answer. Committed entries would be true without them, but "you are up to date" would not.

## What the checks found

- The simulator's "no request twice" failed as soon as it met transfers, whose delivery and settlement both said `DONE`. A reader could not have told them apart. A delivery now says `DELIVERED`.
- `OLDEST` first meant the oldest entry of whichever member was asked. `TestFeed` has a node that keeps no feed, and lost a chain's entries whenever the client chose it. The node now asks every member.
  And the Go client had turned `OLDEST` into a cursor before reading from it, by when a busy chain would have dropped that entry (reasoned).
- The `feed` drill wipes every disk in turn, and then reads each member's feed from its start. With the copying of the feed taken out, it fails.
  Only its busiest chain shows that: the others are short enough for a new replica to replay from the log.

## What a crash leaves of picket feed's output

An output file is synced before the cursors are, so a power failure repeats lines and loses none. The next run ends a
half-written line first, or adds an empty line if it cannot read the file. Behind a pipe, only a line of over 4 KiB can
be cut short (on Linux), and the reader must drop a last line that has no end.

The 25 MB for each replica that [the manual](../docs/use/feed.md#retention) asks for are five minutes of the peak.

## The finer rules

[The manual](../docs/use/feed.md) has the main ones. These hold too.

- `Follow` waits out any outage. A change arrives within about 20 ms on a busy chain, and 250 ms on a quiet one. A page has about 256 KiB. Readers get less than their 48 MiB a second while the log's syncs are slow.
- An entry's user is also empty without a users file. A request's entry may also delete keys that had just run out. A request's tag is missing if it has over 768 bytes.
- `SET` may carry `KEEPTTL`. A key goes with its last member, and an expiry is a `DEL` or an `HDEL`. `XTRIM` has the form `MAXLEN n`. A stream that is empty from the start shows as one entry and its trimming;
  one that a restore brings back empty shows only once it gets an entry. In `SETTLED n`, the away half is 0.
- `picket feed` prints bytes that are not UTF-8 as `{"base64": "..."}`. Its cursors hold through a power failure too, if the output is a file. `--match` keeps all erasures.
- From an archive, a line has the `cut` that first holds it. The command fails if a time lies outside the cuts, or if the archive lacks some of the period's changes.
  Beside the period's files it reads the list of cuts, and the later files that have an erasure.
- `RAW` shows the chain's internal entries too, and the [effects as the log holds them](../internal/model/kv/batch.go). The log entry's view and number are in its cursor.
- A tenant gets an entry's requests if it may read all of the entry's changes, or all that the entry's user could. It gets each `TAGERASE` of its own tags. Cursors and *entries behind* count every entry.
- The *slot* of a page with `MOVES` is one of the chain's, for asking its members directly. An unused chain ID stays at `FIRST`, since a rebuild may yet find its chain.
  The rows that a move copies count toward `--feed-size`.
- A cursor's `+n` lets a chain that has given nothing yet start up to n entries later, if its first ones have gone. With `OLDEST` among saved cursors, any other chain that needs the word too gets `FELLOFF`.
- A restored cluster is a new one, whose feed starts with the backup's rows. The default size grows for a short or damaged chain only while the disk has twice its reserve free.
