# One slow reader fills a disk

Scripts: `disk_slow_reader_fills_disk`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `disk`.
- **How it showed.** Promise (docs/design/storage.md "Garbage in blob files"): blob files take 1.4 to 1.7 times their live bytes, up to
  twice on a mostly empty disk, and "an emptied file is removed once no reader may need it". Steps: a node on a disk of 1.5 GB has
  20 MB of saves, and a hash of 100 MB with no large value in it. One client starts an HGETALL of the hash, and reads it steadily
  at 200 KB a second. Meanwhile the same 200 saves are overwritten, 2 GB in all, at 40 MB a second at most. Expected: the
  overwritten saves are removed, since they were written after the read began and it cannot need them. Every SET is taken. What
  comes: no blob file is removed while the read is open. The disk fills, and every chain of the node answers NOSPACE. The control
  has no reader.
- **Cause.** By reading: `Chain.read` takes `blobs.Pin`, which is meant for short reads. `takeUnpinned`
  (internal/store/blob/pin.go) frees no file of any later era while an earlier one has a reader, even files that were begun after
  the read. Snapshots use `PinPresent` to avoid this, and streams do not.
- **Fix.** The store counts the blob files that readings keep. When they are too many, the rest of the reply goes to [a
  spool](../spools.md), and its reading is closed.
- **Test.** `TestPinnedCountsTheBlobFilesThatAReadingKeeps` and `TestASlowClientDoesNotDecideHowLongTheStoreIsPinned`.
- **Cost.** A write and a read of that rest.
