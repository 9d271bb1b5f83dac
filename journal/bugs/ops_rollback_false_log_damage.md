# A node that had been rolled back reported damage that it did not have

Script: `ops_rollback_false_log_damage`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** After an upgrade, a rollback, a restart with an empty log and a second upgrade, each start raised the alert for damage.
- **Cause.** `283f004` leaves `log.synced` alone, and had numbered the frames afresh. The stale number passed for lost frames.
- **Fix.** The note counts only if it tells of an entry that the log lacks.
- **Test.** `TestAStaleNoteOfTheLastFrameIsNoDamage` in `internal/store`.
- **Cost.** None.
