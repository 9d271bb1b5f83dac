# A restored chain's feed showed ledger lines twice

Scripts: `boards_restored_chain_feed_repeats_lines`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on sorted sets and streams.
- **How it showed.** A ledger had 292 lines, and the feed 313 `XADD`s, whose IDs stepped back.
- **Cause.** A round of recent changes may begin before the cut, and the restore replayed all of it.
- **Fix.** `span.startAt` drops the entries that the cut has. Stored rounds have no position for each entry, and leave out markers, so it counts back from the round's end. If the view changed more than once between the cut and that end, an entry for each further change is still repeated.
- **Test.** `TestATrailTakesNoEntryTwice` in `internal/tools/backup`.
- **Cost.** None.
