# A cut export loaded, and other small faults

No script. **Fixed, but for one.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** An export cut at a line's end loaded with exit code 0. Half of a surrogate pair became U+FFFD. Gzip, RDB, unmarked UTF-16 and joined files got only "invalid character". Before Redis 7, a deadline could differ by 1 ms between reads.
- **Cause.** An export had no end, the decoder replaces bad UTF-16, and that deadline is worked out from the time left.
- **Fix.** An export's first and last lines end with marks of white space. Lines of their own were rejected, since released loaders send every line to Redis, and totals count them. The other files are refused by name. Worked-out deadlines within 50 ms count as equal. Valkey's unnamed `BITFIELD` key was not attempted.
- **Test.** `TestAFileThatIsCutShortOrDamagedIsRefusedWithTheCause`, `TestARoughDeadlineIsNoDifference` in `internal/tools/importer`.
- **Cost.** A filter that keeps the first line and drops the last needs `jq -c .`. Older exports, empty files and those whose white space was trimmed are not checked.
