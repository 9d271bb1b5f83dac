# A start with clocks that were behind deleted the feed's files

Scripts: `clocks_slow_start_drops_files`, `clocks_slow_start_deletes_feed`. **Fixed.**

- **Found by** looking for more of [clocks_slow_start_breaks_feed](clocks_slow_start_breaks_feed.md). `96b4ed3` has it too.
- **How it showed.** After a planned stop, all nodes started two days behind, and were then set right. No member had the purchases of the last minute.
- **Cause.** A file's time that lay in the future was set back to the present, for good, though it was the present that was wrong.
- **Fix.** The file keeps its time. It goes by that, or a retention after it was seen to be ahead, by the steady clock.
- **Cost.** None.
- **Since then.** That fix is gone: the feed [ages by running time](../feed-age.md), and by no date.
- **Test.** `TestFilesGoAfterTheRetentionWhateverTheirDates` in `internal/store`.
