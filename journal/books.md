# Closing a day's books

**The problem.** A trial by a would-be user found no way to get "all of yesterday's changes" but a feed reader that had never fallen
behind. The archive had them all, and nothing printed them. The feed's requests also had no tag, though an ID is unique only within one.

All below is reasoned, but for what is marked as measured.

## Where a period ends

| Option | For | Against |
|---|---|---|
| **At cuts** (chosen) | A period leads exactly from one export to the next, and both ends are an instant of the whole cluster. Released archives work | An end is up to one `--every` early, or a whole outage of the archive. A line has no time of its own |
| By each entry's time | Sharp ends | An archive has only effects: no time, and no position, since empty entries are left out. A chain's time may step back, and chains' times differ, so a key's changes could swap periods, and a delivery come a day before its take |

Times and cursors could still be added to the lines, as a never-stored Op in each archived entry. That is about 25 bytes an entry, and was not built.

`--until` must not be after the newest cut. Otherwise a later cut could still fall inside the period, and the next period would skip it.

## Order through moves

A cut's layout gives each slot to one chain, so a move's release and its acquire are in the same cut. The reader takes the chains in
turn. At an acquire it first reads the source up to its release. A release with no acquire, or the reverse, shows that changes are missing.
So a new snapshot of a split's target, which a large copy can force, is a gap only if it hides the acquire.
Goroutines for the chains would use more cores, but a period would not be the same bytes twice.

## Erased players

To leave out a player who was erased after the period, the reader must look ahead, which reading only the period's files forbids.
The cut could list the erased tags' hashes, but it is not encrypted. So each file of changes is marked if it has no erasure, and only the others are read.
Recent changes are not used: a round may straddle a cut, and an erasure that was counted twice would hide a player who has returned.

A plain export still prints such players, as released, since its totals are promised to be exact. With `--cursors` it leaves them out.

## Tags

A receipt has only the hash of its owner. A note of the name in every entry would add an Op to each purchase. Instead the reader
looks for the hash among the entry's keys, and the writer adds a note only if none of those has the name: a refusal under a UUIDv7, a
delivery, or a settlement that pays nothing. Entries of earlier releases get a tag wherever their keys give it.

## The feed's default size

1 GiB lasts two minutes at the peak. A fixed sixteenth of the disk would let sixteen nodes fill a shared one, and would have to be part of the
reserve, since deletes may fill the feed. So the feed keeps its 1 GiB as before, and borrows up to a sixteenth while a quarter of the disk is free.
The cost is that a new replica copies a longer feed.

## The last backup

The managers' state would be the safest place, but each cut would then be a commit there, in a new kind of change. The nodes that an archive already
told of its cuts now keep the time in a file. A missing backup is a line in status and an alert, and not a problem: scripts wait for status to be well before they take the first one.

## What a load writes

Measured, once: `picket dev --traffic` held 27 MB of data after 30 s, and each of its five nodes took 134 MB of disk, including the log's files that are made ahead.
The estimate counts three copies for each replica: the log, the feed and the tables.

## Tested by someone else

All of this was measured.

- **Two runs on real processes,** of 3,692 and 10,950 requests, each through splits, merges, a killed node, a paused one, a killed archive, an erasure in three
  calls and `restore --tag`. The second began on the last release, and rolled forward and back twice. Each request that ran was in the archive's feed once for each stage, with no wrong
  tag. Some had none, but only in the run with the last release. Adjoining periods made the whole, byte for byte. Every export that was tried, with the feed after it from the archive or the cluster, made the last export.
- The last release checks, exports and carries on an archive that this one wrote at format 10. `TestRollFromTheLastRelease` and the feed's drill pass.
- A missing, cut or flipped file of a period always ended the command with an error, after only true lines. A closed pipe or a full disk saves no cursors.
- `picket bench` foretold up to 304 MB on disk, and took 265 MB.

What failed:

- `TestABackupOfFormat8PaysNoTransferTwiceAfterASplit` waited for status to be well while it had a blind spot. It now expects that problem, and then its end.
- A period's lists of files were all held in memory: 26 MiB for 115,200 files, or by extension 2 GB for a week of 400 chains. Each cut is now read again
  in its turn, which leaves 0.3 MiB. In an archive of an earlier release, the search for erasures still holds such a list.
  A second reader found that each cut still kept a copy of the layout: by reckoning 6 bytes for each chain, or 48 MB for a week of 400. Equal ones are now shared (`TestAPeriodKeepsALayoutOnlyWhenItChanges`).
  By reading, the 64 MiB that are loaded at once count bytes before compression, so values that compress well cannot pass that bound.
- An erasure in a damaged file or cut *after* the period was not found, so that player showed. The command [now refuses](bugs/feed_shows_erased_behind_damage.md).

Not tried: TLS and tenants, S3, a feed above 1 GiB on a real disk, a restored chain, and the audit.
