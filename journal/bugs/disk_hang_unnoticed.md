# A hung disk went unnoticed, and stopped its chains' writes

Scripts: `disk_hang_unnoticed`. **Fixed.**

- **Found by** independent testing of the fix for `known_last_frame_damage`, before it was released.
- **How it showed.** Under load, a member whose disk hung was neither slow nor hung to anyone, and no write committed.
- **Cause.** The log wrote its note of what was synced after it had stopped the timer of that sync, and the hang caught it there.
- **Fix.** The timer covers that write.
- **Test.** `TestEveryWriteOfTheLogCountsTowardItsLag` in `internal/store`.
- **Cost.** None.
