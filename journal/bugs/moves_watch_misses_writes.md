# A WATCH missed writes made while its key was in another chain

Scripts: `moves_watch_misses_writes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on splits and merges.
- **How it showed.** An absent key was watched through a split and the merge back. It was set and deleted in between, and the `EXEC` ran.
- **Cause.** A head's notes cover only its own log, and outlasted the slot's absence.
- **Fix.** A head drops all its notes at the entry that opens a range. Dropping them at every entry of a move would have aborted all transactions for as long as the copy takes.
- **Test.** `TestAWatchDoesNotOutlastItsSlotsAbsence` in `internal/command`.
- **Cost.** A move aborts, once, every open `WATCH` of its two chains. A head that has had a `WATCH` compares the key of each deleted field.
