# An archive's feed showed a player whose erasure lay in a damaged part

**Mended before release.**

- **How it showed.** `picket feed` and `picket export --cursors` leave out players who were erased later. If a later file or cut could not be read, they warned, printed the player, and exited with 0.
- **Cause.** It was chosen, so that later damage should not keep a day's books open. But a nightly job reads no warnings, and loads the player into a warehouse.
- **Fix.** Both refuse before their first line. With `--partial` they print, and exit with 3. A lost `count/` counts as damage too, since it would hide lost cuts. A file that is marked as having no erasure is still not needed.
- **Test.** `TestTheBooksLeaveOutErasedPlayersAndRefuseWhatTheyLack` loses the erasure's file, a later cut and the count in turn.

## Tested by someone else

That test passed ten times under the race detector on two busy cores, and the shops closed their books. Reading found no fault. **Not tried:** S3, and an archive of `e1856781`.
