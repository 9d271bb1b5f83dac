# At format 8, a kill during a node's start dropped feed entries from before an outage

Scripts: `cairn_broken_start_ends_feed_early`. **Fixed,** by undoing its cause.

- **Found by** a new tester of [a fix for roll-backs](tide_rollback_then_crash_revives_feed.md), which caused it.
- **How it showed.** A reader got `FELLOFF` after 10 s of running time, with a retention of 40 s. An upgrade from `07516e4a` after an outage did the same.
- **Cause.** A missing mark was taken for a roll-back, and each start removed the mark long before it wrote it again.
- **Fix.** The mark is gone, and the other bug is open again.
- **Test.** The tester's script was run again. The project has no test of its own for this.
