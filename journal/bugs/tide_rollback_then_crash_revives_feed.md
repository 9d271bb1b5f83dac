# After a roll-back, a crash and a second upgrade, the feed served an erased player's expired changes again

Scripts: `tide_rollback_then_crash_revives_feed`. **Fixed.**

- **Found by** a tester of [the fix for a first upgrade](upgrade_after_crash_revives_feed.md). `07516e4a` has it too.
- **How it showed.** A cluster of `f1a3a4a` ran this release for 3 s, and was rolled back. A player was written and erased, and the retention passed. After a kill and an upgrade, all 3 nodes served the value (3 of 3).
- **Cause.** The fix took a folder for one of format 8 only if it had no running time on record, and that record outlasts a roll-back.
- **Tried, and undone.** Every release empties `incoming` when it starts. So this one left a mark there after its replay, and let the entries expire by their dates if it was gone. That ended this bug, and [lost fresh entries](cairn_broken_start_ends_feed_early.md), which is worse.
- **Not chosen.** To go by dates at every start at format 8 would let an outage or a wrong clock end entries early (F5). A block with no stamp proves nothing, since the older release may be killed before it writes one.
- **Last fix.** No cluster can be rolled back to `f1a3a4a` any more.
- **Test.** None, since the steps cannot be taken.
