# After a crash, `picket feed` glued a line onto half of another

Script: `client_feed_crash_glues_line`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** Killed amid a line and started again on the same file, it left changes that were on no line that could be parsed.
- **Cause.** It appended to whatever was there, and its writes ended anywhere in a line.
- **Fix.** It first ends a file's unfinished line. That is not cut off, since a consumer may have read it. Each write is of whole lines, so a pipe gets no half of one of up to 4 KiB.
  The cursors are also saved before the first line, so that a crash then does not move `--from newest`.
- **Test.** `TestTheFeedStartsOnALineOfItsOwn` and `TestTheFeedWritesOnlyWholeLines` in `cmd/picket`, and a case of `TestFeed` in `test`.
- **Cost.** A consumer must skip the half line, and an empty one where the output cannot be read back.
