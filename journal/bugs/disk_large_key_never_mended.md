# A very large key was never mended

Script: `disk_large_key_never_mended`. **Partly fixed.**

- **Found by** independent testing of `283f004`, in its `disk` part.
- **How it showed.** One bit was bad in a hash of 700 MB. Its writes got TRYAGAIN, and the peer that was asked for it grew to 7 GB.
- **Cause.** One bad block cost the whole key. The peer gathered all of it before it sent a byte, and the asker waited only 3 s for that.
- **Fix.** From format 7 on, a bad block costs only its own fields, and only those are fetched: see [known_holes_overlap](known_holes_overlap.md). Where that file says that a key is still fetched whole, and before `picket upgrade`, the old cause stands.
- **Test.** `TestALargeKeyIsMendedFromSeveralDamagedCopies` in `internal/store`. What is left has no script of its own.
- **Cost.** Format 7.
