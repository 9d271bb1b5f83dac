# One bad log record kept a chain down beside four good copies

Scripts: `disk_log_mend_deadlock`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** After a full stop the head lacked an old entry, which the others had only in their tables. The chain waited for it for good.
- **Cause.** The head would give its log up only to one that ended as high, and its own ended higher by a write in flight.
- **Fix.** Last entries that D4 shows not to have committed do not count in that comparison.
- **Test.** `TestAWriteInFlightDoesNotKeepALogFromBeingMended` in `internal/store`.
- **Cost.** None.
