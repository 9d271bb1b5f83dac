# A restored cluster's feed had wrong deadlines, or lacked them

Scripts: `backup_feed_after_restore_wrong_deadline`, `economy_restored_feed_loses_deadlines`. **Fixed.**

- **Found by** independent testing of `283f004`, in its parts on backup and economy.
- **How it showed.** Replayed, the feed deleted an item that was owned for good, and made 10,000 rentals permanent.
- **Cause.** A restore joins entries, and the feed moved all of an entry's deadlines to its end, past a DEL. And a key's deadlines sort before its members, so they could land in an earlier chunk.
- **Fix.** The feed shows only the newest deadline of each key or field, and none from before a DEL. A restore, of a chain or of a tag, sends a key's deadlines after its members.
- **Test.** `TestJoinedEntriesShowNoDeadlineThatHasEnded` and `TestAKeyInSeveralChunksKeepsItsDeadlines` in `internal/command`.
- **Cost.** The chunks differ, so a restore that an earlier release's command left unfinished is refused by this one. Finish it with that command. A restore holds one key's deadlines in memory.
