# A very large key may never be mended

Script: `disk_large_key_never_mended`. **Open.**

- **Found by** independent testing of `283f004`, in its `disk` part.
- **How it showed.** One bit was bad in a hash of 700 MB. Its writes got TRYAGAIN, and the peer that was asked for it grew to 7 GB.
- **Cause.** The peer gathers the whole key before it sends a byte, and the asker waits only 3 s for that.
- **Fix.** None has been tried yet. A key could be supplied in pieces.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
