# In a MULTI, a page of HSCAN had no limit

Script: `redis_scan_page_unbounded`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `redis` part.
- **How it showed.** After a GET of over 64 KiB, one page was a whole hash of 200 MB. Eight clients took a node to 2.4 GB.
- **Cause.** A page ended by the count of all that the request had read, which a streamed reply resets.
- **Fix.** A page counts its own bytes.
- **Test.** `TestAPageGoesByItsOwnSize` in `internal/command`.
- **Cost.** None.
