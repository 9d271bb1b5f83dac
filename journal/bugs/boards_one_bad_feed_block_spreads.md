# One bad byte in one member's feed spreads to every later replica, so a reader falls off within the retention

Scripts: `boards_one_bad_feed_block_spreads`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/feed.md): "An entry is served for the whole retention, unless --feed-size ends it sooner", also
  "after every replica has been replaced". docs/storage.md: "If a block has a bad checksum, the other members serve its readers."
  Steps: a chain of three. Take a cursor, and write 1,500 entries. Flip one byte in the feed of one member. Add three nodes, and
  drain the old ones in turn, each only once status shows no problem. Expected: the reader gets its 1,500 entries, of which two
  members had good copies. What comes: FELLOFF, since each newcomer copies one member's feed, gaps included, and nothing ever
  fills a gap. --control flips no byte.
- **Cause.** By reading: `Chain.Send` (internal/store/feed/copy.go) passes over a damaged block, the newcomer asks no other
  member, and nothing fills a gap.
- **Fix.** None has been tried yet.
- **Test.** `test/known/boards_one_bad_feed_block_spreads.py`, which is expected to fail.
