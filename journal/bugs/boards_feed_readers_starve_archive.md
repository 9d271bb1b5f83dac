# Busy readers of the feed starve the archive, whose cuts and recent changes fall ever further behind

Scripts: `boards_feed_readers_starve_archive`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/run/backup.md): an archive stores a cut --every so often, and a lost chain comes back as of "about
  a second before the loss". docs/design/storage.md gives backups a rate of their own (--copy-rate), apart from the 48 MiB a second of
  the feed's readers. docs/use/feed.md: "Nothing waits for a reader". Steps: one chain takes 1 MB of saves a second, beside an archive
  with --every=2s. For 30 s, 32 connections (as many as one Follow has pages open) read an earlier part of the feed again, which
  has saves of 500 KB. Expected: a cut every 2 s. What comes: one or two cuts in all, since the archive's reads queue behind the
  readers'. --control has no readers.
- **Cause.** `appliedEntries` (internal/tools/backup/changes.go) goes through `applied.Entries` (internal/store/history.go),
  so each block of 64 KiB queues behind all readers, within their 48 MiB a second.
- **Fix.** A backup reads the feed directly, with `AppliedEntries`. What it sends is still held to `--copy-rate`.
- **Test.** `TestABackupDoesNotQueueBehindTheFeedsReaders` in `internal/store`.
- **Cost.** The disk may serve the readers' 48 MiB a second and a backup's rate at once. A backup's search for a hole, after a
  failed attempt, is not paced.
