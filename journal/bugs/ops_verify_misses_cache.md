# A bit that flipped in the cache was served, and no scrub saw it

Script: `ops_verify_misses_cache`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `ops` part.
- **How it showed.** One node answered with a wrong balance, while `picket verify` and the scrub found all replicas equal.
- **Cause.** Digests read the tables, and reads come from the cache, which nothing checked.
- **Fix.** Each cached item has a checksum, which every lookup checks. One that fails counts as evicted, so the key is read from the disk. The cache's table of slots, and the Go heap, still have none.
- **Test.** `TestAFlippedBitIsNeverServed` in `internal/store/cache`.
- **Cost.** 4 bytes for each cached key, and one CRC of the item for each lookup and each change.
