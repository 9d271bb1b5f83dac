# After its replicas have been replaced, a full feed drops one chain's newest entries, and keeps far older ones of the others

Scripts: `boards_newcomers_drop_newest_feed_first`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/use/feed.md): beyond --feed-size "the oldest entries go early"; "Entries go oldest first"; a cursor
  stays good "after every replica has been replaced". Steps: 16 chains of two replicas, with --feed-size=32MiB. Write 28 MB
  evenly, in 28 rounds, and take cursors before the last round. Replace the nodes' disks one at a time, waiting for status in
  between. Write 16 rounds more. Expected: the oldest 12 rounds or so go. The reader is 17 rounds behind, half of what the feed
  holds, and goes on. What comes: FELLOFF on the chains that were copied first, while others still have far older rounds.
  --control replaces no disk.
- **Cause.** `Chain.receive` (internal/store/feed/copy.go) writes one chain's whole feed after another's, and
  `files.trim` removes files in the order of writing.
- **Fix.** A copy is cut into pieces of a 1,024th of `--feed-size`, from 64 KiB to 8 MiB, each in files of its own. For lack of
  room, the piece that ends earliest goes first, if it is its chain's first. Its date is in spare bytes of the stamp, which
  `07516e4a` ignores. The chain's logged running time would need no clock, but comes only every few minutes. A wrong date changes
  only which chain's copied entries go first, and never the retention.
- **Test.** `TestCopiedFeedsLoseTheirOldestEntriesFirst` in `internal/store`.
- **Cost.** Three to six syncs for each piece of a copy, and up to about 2,000 more files at the default size.
- **Left.** Copies that `07516e4a` received still go in the order of writing.
