# After a power cut of its machine, `picket feed` skipped lines

Script: `client_feed_power_cut_skips`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** With its output in a file, the cursors outlived a power cut and nearly 600 lines did not.
- **Cause.** The cursors were synced, and the output never was.
- **Fix.** If the output is a file, it is synced before each save of the cursors. What lies behind a pipe is up to its reader.
- **Test.** `TestCursorsAreSavedOnlyOnceTheOutputIsSynced` in `cmd/picket`.
- **Cost.** One more sync a second.
