# A very large key was never mended

Script: `disk_large_key_never_mended`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `disk` part.
- **How it showed.** One bit was bad in a hash of 700 MB. Its writes got TRYAGAIN, and the peer that was asked for it grew to 7 GB.
- **Cause.** One bad block cost the whole key. The peer gathered all of it before it sent a byte, and the asker waited only 3 s for that.
- **Fix.** A bad block costs only its own fields: see [known_holes_overlap](known_holes_overlap.md). Where the whole key is lost, a peer sends its first megabyte, and the rest becomes such a gap, which any peer fills a megabyte at a time.
  A folder of an earlier format cannot list gaps. There the key is mended once `picket upgrade` has run.
- **Test.** `TestALargeKeyIsMendedFromSeveralDamagedCopies` and `TestALargeKeyInAHoleIsFetchedInPieces` in `internal/store`.
- **Cost.** Format 7. Two fields in the messages for mending, which earlier releases ignore.
