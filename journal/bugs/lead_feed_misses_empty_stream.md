# The feed rebuilt a stream without its deadline

No script. **Fixed,** but for a restore.

- **Found by** the recorded check, which compares a mirror of the feed with the data.
- **How it showed.** `XADD k MAXLEN 0 ...` and then `EXPIRE k` left the mirror with no key to give the deadline to. The next `XADD` made one that never expired.
- **Cause.** An entry leaves out the Ops that it overwrote, so nothing showed that the stream had been made. Nor did anything for a `COPY` or `RENAME` of an empty one.
- **Fix.** An addition to a stream stays in the entry though it is trimmed at once, and a copy of an empty stream adds and trims one. Every release shows such an entry alike.
  A stream that a restore into a running cluster brings back empty still shows only once it gets an entry.
- **Test.** `TestTheFeedShowsAStreamThatIsEmptyFromTheStart` in `internal/command`. `TestFeedAndExportRebuildTheData` no longer excuses empty streams.
- **Cost.** Those additions are logged.
