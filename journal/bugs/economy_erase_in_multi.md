# TAGERASE got into a MULTI, and hid a purchase from the feed

Script: `economy_erase_in_multi`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** An EXEC had a TXN and then a TXN of TAGERASE. The first was applied, and its ID was nowhere in the feed.
- **Cause.** Only a bare TAGERASE was barred. The emptied receipt overwrote the purchase's in the same entry.
- **Fix.** Such a TXN is refused as it is queued.
- **Test.** `TestAnErasureIsNotQueuedAsATxnsStep` in `internal/server`.
- **Cost.** None.
