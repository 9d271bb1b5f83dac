# One bad byte in one member's feed spreads to every later replica, so a reader falls off within the retention

Scripts: `boards_one_bad_feed_block_spreads`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/use/feed.md): "An entry is served for the whole retention, unless --feed-size ends it sooner", also
  "after every replica has been replaced". docs/design/storage.md: "If a block has a bad checksum, the other members serve its readers."
  Steps: a chain of three. Take a cursor, and write 1,500 entries. Flip one byte in the feed of one member. Add three nodes, and
  drain the old ones in turn, each only once status shows no problem. Expected: the reader gets its 1,500 entries, of which two
  members had good copies. What comes: FELLOFF, since each newcomer copies one member's feed, gaps included, and nothing ever
  fills a gap. --control flips no byte.
- **Cause.** `Chain.Send` (internal/store/feed/copy.go) passes over a damaged block, the newcomer asks no other
  member, and nothing fills a gap.
- **Fix.** The source of a copy asks the other members for each block that it lacks or cannot read, from its first block on, and
  sends that in its place. So the newcomer's feed is whole.
- **Test.** `TestACopyTakesDamagedEntriesFromAnotherMember` in `internal/store`.
- **Cost.** A round trip for each such block, and at most four seconds of a copy for members that do not answer.
- **Left.** The gap is still copied if every member with a good copy is silent at that moment, or runs `07516e4a`. To hold up a
  repair for it would risk the data itself. The damaged member's own feed is not mended.
