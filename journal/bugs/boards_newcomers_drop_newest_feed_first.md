# After its replicas have been replaced, a full feed drops one chain's newest entries, and keeps far older ones of the others

Scripts: `boards_newcomers_drop_newest_feed_first`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/feed.md): beyond --feed-size "the oldest entries go early"; "Entries go oldest first"; a cursor
  stays good "after every replica has been replaced". Steps: 16 chains of two replicas, with --feed-size=32MiB. Write 28 MB
  evenly, in 28 rounds, and take cursors before the last round. Replace the nodes' disks one at a time, waiting for status in
  between. Write 16 rounds more. Expected: the oldest 12 rounds or so go. The reader is 17 rounds behind, half of what the feed
  holds, and goes on. What comes: FELLOFF on the chains that were copied first, while others still have far older rounds.
  --control replaces no disk.
- **Cause.** By reading: `Chain.receive` (internal/store/feed/copy.go) writes one chain's whole feed after another's, and
  `files.trim` removes files in the order of writing.
- **Fix.** None has been tried yet.
- **Test.** `test/known/boards_newcomers_drop_newest_feed_first.py`, which is expected to fail.
